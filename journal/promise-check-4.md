# The promises, checked from outside: the fourth check

Someone who wrote none of the engine repeated [the third check](promise-check-3.md) against the same 89 promises at their full strength, with every node a process of its own: first at `346a0079`, and again at `ff5bd41a`, after the fixes that followed.
At `ff5bd41a`, 72 rows held, 8 were broken in the runs, and 9 more are broken by the README's other known issues. No save was lost, the cluster gave no wrong value, and nothing showed that those fixes had caused. One new bug showed, which 0.2 has too.
"Held" speaks only for the cases that were recorded, and for no later commit.

## The second time, at `ff5bd41a`

With seeds from 300000, the recorder's eight runs had 116 episodes, of all 31 kinds on S3 and all 28 on a folder. They recorded 453,304 steps and forced 60 rollbacks. The 48 scenarios committed 114,655 steps besides.
The load reached about 150 on 32 cores. Of the 130 programs that first showed the bugs, 126 pass, and [the same four](cost-of-the-fixes.md) end as before.

Six of the scenarios are new. They have loops whose callbacks write or whose names look alike, under lost shards, lost logs, full stops and elections; crashes beside a batch to skip; files that differ in one value;
failing readers and drains beside a long step; moves that race drops; reads, writes and feeds on thin links; clipping and losses at extreme values; and some of the open bugs. These were all the violations:

- **A read and a feed of 4.8 MB failed after 25 s while the masters' own cables were thin** (row 42). [Each unseated one leader after another](bugs/large_call_unseats_a_leader_on_a_thin_link.md). That is the new bug.
- **One save succeeded only after 31.8 s** (row 37), in seed 300000, on a store that took up to 2.5 s over each request. Its parts took 8 s, and the rest went on confirming it. That is [the known crawl](bugs/small_saves_crawl_on_a_slow_store.md).
- **One step succeeded only after 36.1 s** (row 8), in seed 300003. It fetched a table of 1.3 MB while a parameter machine's link was thin and lossy, and ended as that was mended. The machine was never lost, and the step never started again.
  So its shards seem to have been slow and not out of reach, for which the recorder makes no allowance. A known issue breaks the row in any case.
- **Rows 18, 22, 40, 62 and 63** were broken on purpose, by the known issues in the table. So was row 26, which was timed and not judged: a step of 6 to 8 s took 13 beside a failing reader with a loop, and no longer beside one without.

Row 39 held the first time. It is now broken by [a cost of waiting for long answers](bugs/buffered_answer_puts_off_the_error.md). One known issue, [the logging of made-up values](bugs/torch_load_logs_made_up_values.md), falls under no row.

The recorder and the scenarios ran once more at `2fa1e57b`, after further changes to `fit` and to stalls, with seeds from 301000. The recorder's 117 episodes had 440,471 steps, of which 33 could not be replayed, and 68 forced rollbacks,
and broke no promise. The scenarios committed 120,139 steps, and showed only the open bugs that they seek, in rows 18, 40, 42, 62 and 63.

## The first time, at `346a0079`

73 rows held, 8 were broken in the runs, and 8 more by other known issues. Four new bugs showed, all in `sw.fit`, and each could give a wrong result in silence.

With seeds from 299000, the recorder's eight runs had 115 episodes, of all 31 kinds on S3 and all 28 on a folder. They recorded 404,995 steps and forced 65 rollbacks, and 10 steps could not be replayed.
The 42 scenarios committed 118,655 steps besides. The load reached about 175 on 32 cores. Of the 130 programs that first showed the bugs, 126 pass, and [the same four](cost-of-the-fixes.md) end as before.

- **48 steps waited for over 30 s beside a machine on a thin and lossy link** (row 8), in seed 299004. Of those, 32 got `OutcomeUnknown` after 35 to 36 s, and 16 committed after up to 37.3 s. Their workspace had one copy.
  It spent 23.5 s in one epoch, which a cut link then ended. That fits [the known issue](bugs/step_that_faults_keep_restarting_fails_late.md) in which an attempt of over 12 s counts as work though a fault undoes it,
  but the logs do not show when the attempt began. In twelve more episodes of a slow machine no step was late. One save got `OutcomeUnknown` after 34.1 s (row 37), behind what looks like such an attempt, and its message blamed the store.
- **Rows 18, 22 and 40** were broken on purpose, by known issues.

### What was new then

All of these have since been fixed.

- [`fit` trains on without a step that its callback ran](bugs/fit_trains_on_without_its_callbacks_step.md), if a rollback undoes that step and not its batch. After a lost log it does not even warn (rows 6 and 62).
- [`fit` trains on a batch that it should have skipped](bugs/fit_trains_on_a_bad_batch_after_later_ones.md), after later ones, if it is interrupted just before it learns of that batch's failure (rows 62 and 63).
- [`fit` takes earlier steps for its own](bugs/fit_takes_steps_under_its_name_for_its_own.md) if their keys begin with its name, and so trains on without them after a rollback (rows 6 and 62).
- [`fit` resumes another run's loop](bugs/fit_resumes_another_runs_loop.md) if their names join to the same text, and so skips batches (row 62).

Two smaller things were seen. `move` [raises a bare `KeyError`](bugs/move_raises_a_bare_key_error.md) if another session drops the variable just as the move ends. And if another run's write is lost after a session has opened
and before its `fit` begins, the loop [takes that for the other run's loss](bugs/fit_begins_without_another_runs_write.md): it warns and goes on, and in an unnamed run after a lost log it does not warn.

### What else was tried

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

The counts are those of the runs at `ff5bd41a`. A scenario's rule counts for each row that it speaks of.

| # | Promise | Recorder | Scenarios | Result |
|--:|---|--:|--:|---|
| 1 | A step commits on every shard or none | 809,482 | 114,684 | Held |
| 2 | No read mixes two states | 809,466 | 114,684 | Held |
| 3 | Committed steps have one order | 1,387,081 | 114,684 | Held |
| 4 | Results equal a serial run, bit for bit | 604,693 | 114,694 | Held |
| 5 | Recovery restores the last acknowledged save | 826 | 1,746 | Held |
| 6 | Undone steps are reported | 815,847 | 2,077 | **Broken** by what these runs did not meet: [`fit_misses_a_step_that_its_callback_handed_on`](bugs/fit_misses_a_step_that_its_callback_handed_on.md) |
| 7 | A retried step applies once | 838,958 | 114,655 | Held |
| 8 | An unreachable shard fails a step within 30 s | 483,664 | 118,750 | **Broken** by what these runs did not meet: [`step_that_faults_keep_restarting_fails_late`](bugs/step_that_faults_keep_restarting_fails_late.md), [`buffered_answer_puts_off_the_error`](bugs/buffered_answer_puts_off_the_error.md) |
| 9 | No partial results | 465,657 | | Held |
| 10 | Every call ends | 506,634 | 119,011 | Held |
| 11 | Work goes on after faults | 132 | 413 | Held |
| 12 | A master on an old disk catches up first | 36 | | Held |
| 13 | Kept checkpoints load, and are exact | 3,451 | 13 | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 14 | First values outlast their sources | 3,160 | 8 | Held |
| 15 | A variable crosses to each machine once | 8 | | Held |
| 16 | A session's steps commit in order | 881,302 | 67 | Held |
| 17 | Reads, writes and saves follow earlier steps | 8,133 | | Held |
| 18 | An error means that nothing changed | 7,787 | 118 | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bugs/refused_call_keeps_the_variables_that_it_made.md) |
| 19 | A retry settles `OutcomeUnknown` | 34,438 | | Held |
| 20 | `ResultExpired` means applied | 309 | | Held |
| 21 | `KeyConflict` is for different work alone | 481,409 | | Held |
| 22 | A bad step harms nothing else | 477,587 | | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bugs/refused_call_keeps_the_variables_that_it_made.md) |
| 23 | A cancelled step is not applied | 1,352 | | Held |
| 24 | Later pending steps fail together | 1,021 | | Held |
| 25 | A session's end stops its steps | 8 | | Held |
| 26 | A reader holds nobody back | 8 | | **Broken:** [`cancels_restart_another_sessions_slow_step`](bugs/cancels_restart_another_sessions_slow_step.md) |
| 27 | `history()` lists what stands | 409,528 | 314 | Held |
| 28 | No step number is used twice | 945,139 | | Held |
| 29 | No step commits before a loss is acknowledged | 407,878 | | Held |
| 30 | An exact loss is exact | 83 | | Held |
| 31 | `StepsLost.keys` are the run's own | 452 | | Held |
| 32 | Two copies survive a machine or a zone | 24 | 7,625 | Held |
| 33 | Moves, drains and resharding lose nothing | 24 | 5,106 | Held. No hot shard |
| 34 | Other single faults lose no step | 276 | 237,178 | Held |
| 35 | A restart of all masters loses nothing | 12 | | Held |
| 36 | What is confirmed outlasts the masters' disks | 843 | 314 | Held |
| 37 | A silent store fails calls within 30 s | 2,734 | 8 | **Broken:** [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md), [`step_that_faults_keep_restarting_fails_late`](bugs/step_that_faults_keep_restarting_fails_late.md) |
| 38 | A silent data file fails its step within 30 s | 263 | 1,383 | Held |
| 39 | With no quorum, calls fail within 30 s | 735 | | **Broken** by what these runs did not meet: [`buffered_answer_puts_off_the_error`](bugs/buffered_answer_puts_off_the_error.md) |
| 40 | Training goes on without the store | 3 | 1 | **Broken:** [`training_stops_if_the_store_goes_just_after_a_save`](bugs/training_stops_if_the_store_goes_just_after_a_save.md) |
| 41 | Steps that need no unreachable shard go on | 3 | 4 | **Broken** by what these runs did not meet: [`arriving_step_fails_for_rows_that_it_leaves_alone`](bugs/arriving_step_fails_for_rows_that_it_leaves_alone.md), [`parts_silent_in_their_middles_fail_another_workspace`](bugs/parts_silent_in_their_middles_fail_another_workspace.md) |
| 42 | Long work gets no error | | 25 | **Broken:** [`large_call_unseats_a_leader_on_a_thin_link`](bugs/large_call_unseats_a_leader_on_a_thin_link.md), [`calls_behind_a_long_answer_run_out`](bugs/calls_behind_a_long_answer_run_out.md), [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md), [`tries_slow_a_recovery_on_a_slow_store`](bugs/tries_slow_a_recovery_on_a_slow_store.md) |
| 43 | A long step finishes, or fails | 2 | 8 | Held |
| 44 | Two copies go on past a slow machine | 12 | 7 | Held |
| 45 | A save outlives the store's faults | 10 | 3 | Held. Outages of up to four minutes |
| 46 | A confirmed save is whole in the store | 2,641 | | Held |
| 47 | A restore brings back exactly its checkpoint | 2,717 | 314 | Held |
| 48 | Five checkpoints are kept whole | 2,641 | 9 | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 49 | A damaged part is never loaded | 8 | 5 | Held |
| 50 | A wrong store counts as away | 2 | | Held |
| 51 | A store that is put back is mended | 33 | 8 | Held |
| 52 | A backup undoes no revocation or drop | 231 | | Held |
| 53 | No late write or second cluster undoes a save | 810 | 21 | Held |
| 54 | The store alone recovers every workspace | 32 | 136 | Held |
| 55 | A full save stands alone | 8 | | Held |
| 56 | `reshard` keeps every value | 105 | 56 | Held |
| 57 | An export is one whole state | 4,171 | | Held |
| 58 | What is dropped stays gone | 596 | 314 | Held |
| 59 | `session.write` is one step | 932 | | Held |
| 60 | A warm start copies exactly | 446 | 10 | Held |
| 61 | An unknown version is refused, and nothing deleted | | 10 | Held. The store only, and no peer |
| 62 | `fit` runs each batch once, in order | 139,188 | 124 | **Broken:** [`fit_resumes_without_its_callbacks_step`](bugs/fit_resumes_without_its_callbacks_step.md), [`fit_misses_a_step_that_its_callback_handed_on`](bugs/fit_misses_a_step_that_its_callback_handed_on.md), [`fit_trusts_disks_that_were_put_back_to_an_evaluation`](bugs/fit_trusts_disks_that_were_put_back_to_an_evaluation.md) |
| 63 | A crashed program carries on | 104 | 7 | **Broken:** [`fit_resumes_without_its_callbacks_step`](bugs/fit_resumes_without_its_callbacks_step.md) |
| 64 | Each Parquet row is used once in a pass | 4,507 | 116 | Held |
| 65 | A bad data file fails its step | 8 | | Held |
| 66 | New files begin at their first batch | 8 | | Held |
| 67 | No NaN reaches a variable | 8 | | Held |
| 68 | A step reads the values from before it | 465,657 | | Held |
| 69 | No choice of the planner changes a bit | 139,036 | | Held. Placers only, on one processor |
| 70 | A retried step repeats its random numbers | 8 | | Held |
| 71 | PyTorch and ONNX models are right, or refused | | 97 | **Broken** by what these runs did not meet: [`torch_meta_module_that_can_tell_it_is_traced`](bugs/torch_meta_module_that_can_tell_it_is_traced.md), [`torch_branch_that_the_example_does_not_take`](bugs/torch_branch_that_the_example_does_not_take.md), [`onnx_exporter_hides_a_call`](bugs/onnx_exporter_hides_a_call.md) |
| 72 | A workspace is open only to its users | 456 | 6 | Held |
| 73 | Revoked and expired users stay out | 215 | 4 | Held |
| 74 | Only operators operate | 355 | | Held |
| 75 | Users read only under a read root | 8 | | Held |
| 76 | One user fails no other's step | 8,846 | 6,637 | **Broken** by what these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bugs/request_that_kills_a_master_at_once_is_not_traced.md), [`large_call_unseats_a_leader_on_a_thin_link`](bugs/large_call_unseats_a_leader_on_a_thin_link.md) |
| 77 | Quotas and limits hold | 329 | 5 | Held |
| 78 | `owner=` is checked | 300 | | Held |
| 79 | The audit log is complete | 32 | | Held |
| 80 | A node's files are private | 8 | | Held |
| 81 | Certificates are replaced during training | 8,904 | | Held |
| 82 | No node panics or ends by itself | 124 | 49 | **Broken** by what these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bugs/request_that_kills_a_master_at_once_is_not_traced.md) |
| 83 | A frozen node that wakes changes nothing | 8,563 | 1,945 | Held |
| 84 | No transfer is taken for another's | 465,657 | | Held |
| 85 | Masters are replaced and nodes upgraded without loss | | 12 | Held. With one release only |
| 86 | Safety depends on no clock | | 1,119 | Held. Only the time of day was moved |
| 87 | Operations, gradients and optimizers are right | | 186 | Held. A fixed list of formulas and optimizers |
| 88 | A step that fits runs | | 52 | Held |
| 89 | The status shows what is wrong | | 17 | Held |
