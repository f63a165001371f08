# The promises, checked from outside: the fourth check

Someone who wrote none of the engine repeated [the third check](promise-check-3.md) at `346a0079`, against the same 89 promises at their full strength, with every node a process of its own.
73 rows held, 8 were broken in the runs, and 8 more are broken by the README's other known issues. No save was lost, and the cluster gave no wrong value. Four new bugs showed, all in `sw.fit`,
and each can give a wrong result in silence. "Held" speaks only for the cases that were recorded, and for no later commit.

## The same check again

With seeds from 299000, the recorder's eight runs had 115 episodes, of all 31 kinds on S3 and all 28 on a folder. They recorded 404,995 steps and forced 65 rollbacks, and 10 steps could not be replayed.
The 42 scenarios committed 118,655 steps besides. The load reached about 175 on 32 cores. Of the 130 programs that first showed the bugs, 126 pass, and [the same four](cost-of-the-fixes.md) end as before.

- **48 steps waited for over 30 s beside a machine on a thin and lossy link** (row 8), in seed 299004. Of those, 32 got `OutcomeUnknown` after 35 to 36 s, and 16 committed after up to 37.3 s. Their workspace had one copy.
  It spent 23.5 s in one epoch, which a cut link then ended. That fits [the known issue](bug-step_that_faults_keep_restarting_fails_late.md) in which an attempt of over 12 s counts as work though a fault undoes it,
  but the logs do not show when the attempt began. In twelve more episodes of a slow machine no step was late. One save got `OutcomeUnknown` after 34.1 s (row 37), behind what looks like such an attempt, and its message blamed the store.
- **Rows 18, 22 and 40** were broken on purpose, by the known issues in the table.

## What is new

- [`fit` trains on without a step that its callback ran](bug-fit_trains_on_without_its_callbacks_step.md), if a rollback undoes that step and not its batch. After a lost log it does not even warn (rows 6 and 62).
- [`fit` trains on a batch that it should have skipped](bug-fit_trains_on_a_bad_batch_after_later_ones.md), after later ones, if it is interrupted just before it learns of that batch's failure (rows 62 and 63).
- [`fit` takes earlier steps for its own](bug-fit_takes_steps_under_its_name_for_its_own.md) if their keys begin with its name, and so trains on without them after a rollback (rows 6 and 62).
- [`fit` resumes another run's loop](bug-fit_resumes_another_runs_loop.md) if their names join to the same text, and so skips batches (row 62).

Two smaller things were seen. `move` [raises a bare `KeyError`](bug-move_raises_a_bare_key_error.md) if another session drops the variable just as the move ends. And if another run's write is lost after a session has opened
and before its `fit` begins, the loop [takes that for the other run's loss](bug-fit_begins_without_another_runs_write.md): it warns and goes on, and in an unnamed run after a lost log it does not warn.

## What else was tried

The four bugs came from reading `fit` and trying what it suggested. Nothing below broke a promise. The programs are not in the repository. Three of the random runs, the last row and some of the reruns were at `8b022299`.

| Requests | Faults | What had to hold | How much |
|---|---|---|---|
| Users walk at random through steps, writes, saves, restores, reshards, moves, drops and five kinds of first value. A second session exports all the while, and in some runs a third saves, reshards and restores | Those listed below, in the middle of calls | Every fetch, export and kept checkpoint equals a NumPy replay of `history()`, and every loss is told | 26 runs, 1,089 faults, 17,826 steps, 1,271 restores, 1,433 reshards, 46,662 exports |
| Random programs of loops, writes, drops, reshards and restores | Most of the same | One that raises nothing equals its serial run, bit for bit | 1,390 programs, with 287 loops that met a rollback. 123 more raised |
| Random programs of passes over datasets, run again after crashes | Crashes and restores | The same rows in the same order, or `StepsLost` | 510 |
| Empty and odd shapes, every type, signed zeroes, NaNs, and odd names and keys, in and out in every way | A full stop, with or without the log. Or 0.2 began the workspace | Every bit and every key | 76 workspaces |
| A hot shard that is cut again and again, beside restores, moves, exports and warm starts | Kills and empty disks as a cut begins | The table equals a replay | 60 cuts or tries, 29,856 steps |
| Eight kinds of call to an old leader | It and a home slept with their clocks stopped, and woke cut off | No stale answer | 8 rounds |
| Warm starts from a file, and runs that have ended | The file keeps being replaced. Restores, stops, and old or empty disks | One version or a refusal. The run stays ended | 60 and 6 |
| Good, bad and cancelled steps race to make a dropped variable again | Elections and freezes | No committed step's variable is taken back | 3,766 rounds |

The walks' faults were kills of tasks, machines, leaders and every node; file calls on the store or the masters' disks that failed, took effect and then failed, found the disk full or read-only, flipped a bit or killed the process;
old, empty, torn and damaged logs; backups put back; a flaky S3; monotonic clocks that jumped or ran up to a hundred times too fast; cuts, reset connections and drains; masters replaced during kills; and tasks of 40 MiB.
A loss of power was not imitated.

The walks' judge raised false alarms, and was corrected. It did not know that a variable which a checkpoint lacks goes back to its first value, that a scrub lists a part which it cannot read, or that a step which gets `StepsLost`
may have committed and been undone. It also once replayed the wrong steps for a warm start. Two idle sessions lost their link, and found no master once all those that they knew had been replaced.

At `8b022299` the scenarios of drains, refusals and the catalog passed again, and the case of rows 18 and 22 above no longer showed.

## Each row

The counts are those of the repeated check alone. A scenario's rule counts for each row that it speaks of.

| # | Promise | Recorder | Scenarios | Result |
|--:|---|--:|--:|---|
| 1 | A step commits on every shard or none | 723,868 | 118,686 | Held |
| 2 | No read mixes two states | 723,852 | 118,686 | Held |
| 3 | Committed steps have one order | 1,234,635 | 118,686 | Held |
| 4 | Results equal a serial run, bit for bit | 550,508 | 118,690 | Held |
| 5 | Recovery restores the last acknowledged save | 782 | 1,787 | Held |
| 6 | Undone steps are reported | 729,389 | 2,119 | **Broken:** [`fit_trains_on_without_its_callbacks_step`](bug-fit_trains_on_without_its_callbacks_step.md), [`fit_takes_steps_under_its_name_for_its_own`](bug-fit_takes_steps_under_its_name_for_its_own.md) |
| 7 | A retried step applies once | 758,504 | 118,655 | Held |
| 8 | An unreachable shard fails a step within 30 s | 432,811 | 122,841 | **Broken:** [`step_that_faults_keep_restarting_fails_late`](bug-step_that_faults_keep_restarting_fails_late.md) |
| 9 | No partial results | 416,137 | | Held |
| 10 | Every call ends | 455,095 | 123,094 | Held |
| 11 | Work goes on after faults | 131 | 376 | Held |
| 12 | A master on an old disk catches up first | 36 | | Held |
| 13 | Kept checkpoints load, and are exact | 3,282 | 13 | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bug-deletion_lands_in_a_backup.md) |
| 14 | First values outlast their sources | 3,071 | 8 | Held |
| 15 | A variable crosses to each machine once | 8 | | Held |
| 16 | A session's steps commit in order | 787,230 | 65 | Held |
| 17 | Reads, writes and saves follow earlier steps | 8,439 | | Held |
| 18 | An error means that nothing changed | 7,126 | 113 | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bug-refused_call_keeps_the_variables_that_it_made.md) |
| 19 | A retry settles `OutcomeUnknown` | 31,331 | | Held |
| 20 | `ResultExpired` means applied | 300 | | Held |
| 21 | `KeyConflict` is for different work alone | 430,775 | | Held |
| 22 | A bad step harms nothing else | 427,385 | | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bug-refused_call_keeps_the_variables_that_it_made.md) |
| 23 | A cancelled step is not applied | 1,251 | | Held |
| 24 | Later pending steps fail together | 934 | | Held |
| 25 | A session's end stops its steps | 8 | | Held |
| 26 | A reader holds nobody back | 8 | | **Broken** by what these runs did not meet: [`cancels_restart_another_sessions_slow_step`](bug-cancels_restart_another_sessions_slow_step.md) |
| 27 | `history()` lists what stands | 366,214 | 289 | Held |
| 28 | No step number is used twice | 839,858 | | Held |
| 29 | No step commits before a loss is acknowledged | 364,654 | | Held |
| 30 | An exact loss is exact | 72 | | Held |
| 31 | `StepsLost.keys` are the run's own | 445 | | Held |
| 32 | Two copies survive a machine or a zone | 24 | 7,779 | Held |
| 33 | Moves, drains and resharding lose nothing | 24 | 5,082 | Held. No hot shard |
| 34 | Other single faults lose no step | 276 | 245,360 | Held |
| 35 | A restart of all masters loses nothing | 12 | | Held |
| 36 | What is confirmed outlasts the masters' disks | 903 | 289 | Held |
| 37 | A silent store fails calls within 30 s | 2,647 | 8 | **Broken:** [`step_that_faults_keep_restarting_fails_late`](bug-step_that_faults_keep_restarting_fails_late.md), [`small_saves_crawl_on_a_slow_store`](bug-small_saves_crawl_on_a_slow_store.md) |
| 38 | A silent data file fails its step within 30 s | 210 | 1,416 | Held |
| 39 | With no quorum, calls fail within 30 s | 802 | | Held |
| 40 | Training goes on without the store | 2 | 1 | **Broken:** [`training_stops_if_the_store_goes_just_after_a_save`](bug-training_stops_if_the_store_goes_just_after_a_save.md) |
| 41 | Steps that need no unreachable shard go on | 3 | 4 | **Broken** by what these runs did not meet: [`three_workspaces_silent_parts_fail_a_fourth`](bug-three_workspaces_silent_parts_fail_a_fourth.md) |
| 42 | Long work gets no error | | 16 | **Broken** by what these runs did not meet: [`undone_drains_fail_a_long_step`](bug-undone_drains_fail_a_long_step.md), [`drains_fail_a_long_step_after_one_brief_silence`](bug-drains_fail_a_long_step_after_one_brief_silence.md), [`save_of_a_long_history_is_not_confirmed`](bug-save_of_a_long_history_is_not_confirmed.md), [`large_feed_on_a_thin_link_passes_for_silence`](bug-large_feed_on_a_thin_link_passes_for_silence.md), [`small_saves_crawl_on_a_slow_store`](bug-small_saves_crawl_on_a_slow_store.md) |
| 43 | A long step finishes, or fails | 2 | 8 | Held |
| 44 | Two copies go on past a slow machine | 12 | 7 | Held |
| 45 | A save outlives the store's faults | 18 | 3 | Held. Outages of up to four minutes |
| 46 | A confirmed save is whole in the store | 2,516 | | Held |
| 47 | A restore brings back exactly its checkpoint | 2,586 | 289 | Held |
| 48 | Five checkpoints are kept whole | 2,516 | 9 | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bug-deletion_lands_in_a_backup.md) |
| 49 | A damaged part is never loaded | 8 | 5 | Held |
| 50 | A wrong store counts as away | 3 | | Held |
| 51 | A store that is put back is mended | 34 | 8 | Held |
| 52 | A backup undoes no revocation or drop | 212 | | Held |
| 53 | No late write or second cluster undoes a save | 766 | 19 | Held |
| 54 | The store alone recovers every workspace | 32 | 132 | Held |
| 55 | A full save stands alone | 8 | | Held |
| 56 | `reshard` keeps every value | 100 | 16 | Held |
| 57 | An export is one whole state | 4,043 | | Held |
| 58 | What is dropped stays gone | 575 | 289 | Held |
| 59 | `session.write` is one step | 784 | | Held |
| 60 | A warm start copies exactly | 442 | 10 | Held |
| 61 | An unknown version is refused, and nothing deleted | | 10 | Held. The store only, and no peer |
| 62 | `fit` runs each batch once, in order | 134,531 | 93 | **Broken:** [`fit_trains_on_a_bad_batch_after_later_ones`](bug-fit_trains_on_a_bad_batch_after_later_ones.md), [`fit_trains_on_without_its_callbacks_step`](bug-fit_trains_on_without_its_callbacks_step.md), [`fit_takes_steps_under_its_name_for_its_own`](bug-fit_takes_steps_under_its_name_for_its_own.md), [`fit_resumes_another_runs_loop`](bug-fit_resumes_another_runs_loop.md), [`fit_trusts_disks_that_were_put_back_to_an_evaluation`](bug-fit_trusts_disks_that_were_put_back_to_an_evaluation.md) |
| 63 | A crashed program carries on | 101 | | **Broken:** [`fit_trains_on_a_bad_batch_after_later_ones`](bug-fit_trains_on_a_bad_batch_after_later_ones.md) |
| 64 | Each Parquet row is used once in a pass | 4,354 | 93 | Held |
| 65 | A bad data file fails its step | 8 | | Held |
| 66 | New files begin at their first batch | 8 | | Held |
| 67 | No NaN reaches a variable | 8 | | Held |
| 68 | A step reads the values from before it | 416,126 | | Held |
| 69 | No choice of the planner changes a bit | 134,382 | | Held. Placers only, on one processor |
| 70 | A retried step repeats its random numbers | 8 | | Held |
| 71 | PyTorch and ONNX models are right, or refused | | 97 | **Broken** by what these runs did not meet: [`torch_meta_module_that_can_tell_it_is_traced`](bug-torch_meta_module_that_can_tell_it_is_traced.md), [`torch_branch_that_the_example_does_not_take`](bug-torch_branch_that_the_example_does_not_take.md), [`onnx_exporter_hides_a_call`](bug-onnx_exporter_hides_a_call.md) |
| 72 | A workspace is open only to its users | 492 | 6 | Held |
| 73 | Revoked and expired users stay out | 227 | 4 | Held |
| 74 | Only operators operate | 354 | | Held |
| 75 | Users read only under a read root | 8 | | Held |
| 76 | One user fails no other's step | 7,241 | 6,871 | **Broken** by what these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bug-request_that_kills_a_master_at_once_is_not_traced.md) |
| 77 | Quotas and limits hold | 347 | 5 | Held |
| 78 | `owner=` is checked | 353 | | Held |
| 79 | The audit log is complete | 32 | | Held |
| 80 | A node's files are private | 8 | | Held |
| 81 | Certificates are replaced during training | 7,331 | | Held |
| 82 | No node panics or ends by itself | 123 | 43 | **Broken** by what these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bug-request_that_kills_a_master_at_once_is_not_traced.md) |
| 83 | A frozen node that wakes changes nothing | 19,413 | 2,087 | Held |
| 84 | No transfer is taken for another's | 416,126 | | Held |
| 85 | Masters are replaced and nodes upgraded without loss | | 12 | Held. With one release only |
| 86 | Safety depends on no clock | | 1,121 | Held. Only the time of day was moved |
| 87 | Operations, gradients and optimizers are right | | 151 | Held. A fixed list of formulas and optimizers |
| 88 | A step that fits runs | | 52 | Held |
| 89 | The status shows what is wrong | | 17 | Held |
