# The promises, checked from outside: the first check

Someone who wrote none of the engine held it to the 89 promises that were listed at `6402de0`, each at its full strength. Every node was a process of its own, under TLS and in a network
namespace of its own. In the end 74 rows held, 3 were broken in these runs, 11 more are broken by the README's other known issues, and 1 was not exercised.
"Held" speaks only for the cases that were recorded.

## What ran

A recorder from outside this repository strikes with 31 kinds of episode while clients train, read, save and restore, and then judges their record.

| Commit | Seed | Store | Episodes | Steps | Violations |
|---|---|---|--:|--:|---|
| `f9a7ba4` | 290101 | S3 | 35 | 188,758 | Row 43, by [`drops_starve_a_long_step`](bugs/drops_starve_a_long_step.md), since fixed. Row 37, by one save |
| `304f1ab` | 290202 | Folder | 37 | 131,137 | None |
| `c1c1c6a` | 290303 | S3 | 36 | 163,393 | None |
| `51efe2a` | 290405 | S3 | 33 | 135,822 | None |
| `3fde724` | 290506 | Folder | 11 | 39,276 | None |

That save succeeded after 30.7 s, on a store that took up to 2.5 s over each request. The store was slow and not silent, so this is not counted against row 37. Its own delays suffice to explain the wait,
though a busy machine may have added to it.

[The scenarios](../docs/testing.md) in `tools/independent/scenarios` add what the recorder lacks. They ran on most of these commits, and last on `51efe2a`. The hostile user last ran on `3fde724`, and the history of 2.7 million
steps on `00c5c5b`. On the earlier commits they showed these known bugs, and they showed none of them in the last round:

- `compiling_a_sharded_chain_exhausts_the_masters`, `lookups_and_scatters_escape_task_memory`, `waiting_saves_escape_task_memory` and `restore_passes_quota_and_task_memory`
- `reconnections_restart_a_long_step_for_ever`, `step_waits_for_ever_on_a_machine_that_keeps_freezing` and `drops_starve_a_long_step`
- `repair_after_backup_is_dropped`, `workspace_without_its_manifest_opens_empty` and `replaced_agent_takes_its_name_back`

The machine's load was between 60 and 310 on 32 cores throughout. The scenarios note whenever their checker waits half a second for a core, and it never did during a call that missed its bound.

## What was new

- **A confirmed variable vanished, and a confirmed drop was undone in silence,** if the masters' log was lost within about a second. A warm start whose source had been dropped was then lost for good (rows 14, 36 and 58).
  `catalog` found both at `304f1ab`. `be79088` fixed them, and neither has shown since.
- **A large write got its error after 36 to 40 s** while its machine kept freezing (row 8). [That is open](bugs/large_write_outlasts_the_bound.md).
- **A variable whose drop was undone found no room** (rows 11 and 54), in `catalog` with seed 38 at `00c5c5b`. [That is open](bugs/undone_drop_finds_no_room.md).
- A restore keeps any variable that its checkpoint lacks, at its first value, even if it had been dropped by that step. This is not counted against row 47.
- A scrub took about a minute, and succeeded, while a machine was frozen nearly all the time. No bound is promised for it.

## Each row

The counts are of cases in the last round: the recorder's last two runs, and each scenario's last runs. The known issues that these runs did not meet are put in their rows from reading the README.

| # | Promise | Recorder | Scenarios | Result |
|--:|---|--:|--:|---|
| 1 | A step commits on every shard or none | 312,153 | 63,543 | Held |
| 2 | No read mixes two states | 312,149 | 63,543 | Held |
| 3 | Committed steps have one order | 539,018 | 63,543 | Held |
| 4 | Results equal a serial run, bit for bit | 238,500 | 63,543 | Held |
| 5 | Recovery restores the last acknowledged save | 418 | 987 | Held |
| 6 | Undone steps are reported | 315,518 | 1,048 | **Broken** by a known issue that these runs did not meet: [`fit_accepts_an_inexact_loss_of_an_earlier_programs_write`](bugs/fit_accepts_an_inexact_loss_of_an_earlier_programs_write.md) |
| 7 | A retried step applies once | 319,970 | 63,520 | Held |
| 8 | An unreachable shard fails a step within 30 s | 187,401 | 65,639 | **Broken:** [`large_write_outlasts_the_bound`](bugs/large_write_outlasts_the_bound.md) |
| 9 | No partial results | 179,941 | | Held |
| 10 | Every call ends | 196,105 | 65,827 | Held |
| 11 | Work goes on after faults | 48 | 156 | **Broken:** [`undone_drop_finds_no_room`](bugs/undone_drop_finds_no_room.md) |
| 12 | A master on an old disk catches up first | 13 | | Held |
| 13 | Kept checkpoints load, and are exact | 1,493 | 118 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 14 | First values outlast their sources | 1,208 | 8 | Held. Broken at `304f1ab`; see above |
| 15 | A variable crosses to each machine once | 2 | | Held |
| 16 | A session's steps commit in order | 338,559 | 33 | Held |
| 17 | Reads, writes and saves follow earlier steps | 3,142 | | Held |
| 18 | An error means that nothing changed | 3,675 | 56 | Held |
| 19 | A retry settles `OutcomeUnknown` | 15,355 | | Held |
| 20 | `ResultExpired` means applied | 122 | | Held |
| 21 | `KeyConflict` is for different work alone | 186,537 | | Held |
| 22 | A bad step harms nothing else | 185,110 | | Held |
| 23 | A cancelled step is not applied | 529 | | Held |
| 24 | Later pending steps fail together | 562 | | Held |
| 25 | A session's end stops its steps | 2 | | Held |
| 26 | A reader holds nobody back | 2 | | Held |
| 27 | `history()` lists what stands | 158,336 | 500 | Held |
| 28 | No step number is used twice | 369,285 | | Held |
| 29 | No step commits before a loss is acknowledged | 157,751 | | Held |
| 30 | An exact loss is exact | 42 | | Held |
| 31 | `StepsLost.keys` are the run's own | 258 | | Held |
| 32 | Two copies survive a machine or a zone | 14 | 1,544 | Held |
| 33 | Moves, drains and resharding lose nothing | 8 | 2,366 | Held. No hot shard |
| 34 | Other single faults lose no step | 80 | 14,851 | Held |
| 35 | A restart of all masters loses nothing | 4 | 1,023 | Held |
| 36 | What is confirmed outlasts the masters' disks | 361 | 500 | Held. Broken at `304f1ab`; see above |
| 37 | A silent store fails calls within 30 s | 1,107 | | Held |
| 38 | A silent data file fails its step within 30 s | 6 | | **Broken** by a known issue that these runs did not meet: [`silent_files_of_very_many_sessions_fail_in_turn`](bugs/silent_files_of_very_many_sessions_fail_in_turn.md) |
| 39 | With no quorum, calls fail within 30 s | 204 | | Held |
| 40 | Training goes on without the store | 2 | | Held |
| 41 | Steps that need no unreachable shard go on | 2 | | Held |
| 42 | Long work gets no error | | 3 | Held |
| 43 | A long step finishes, or fails | 2 | 2 | Held |
| 44 | Two copies go on past a slow machine | 8 | | **Broken** by a known issue that these runs did not meet: [`slow_standby_with_no_replacement_holds_up_steps`](bugs/slow_standby_with_no_replacement_holds_up_steps.md) |
| 45 | A save outlives the store's faults | 15 | | Held. Outages of 40 s only |
| 46 | A confirmed save is whole in the store | 1,079 | | Held |
| 47 | A restore brings back exactly its checkpoint | 1,117 | 500 | Held. A restore also keeps variables that its checkpoint lacks, at their first values |
| 48 | Five checkpoints are kept whole | 1,079 | 3 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 49 | A damaged part is never loaded | 2 | | Held |
| 50 | A wrong store counts as away | 2 | | Held |
| 51 | A store that is put back is mended | 4 | 8 | Held |
| 52 | A backup undoes no revocation or drop | 51 | | Held |
| 53 | No late write or second cluster undoes a save | 414 | 20 | Held |
| 54 | The store alone recovers every workspace | 8 | 118 | **Broken:** [`undone_drop_finds_no_room`](bugs/undone_drop_finds_no_room.md) |
| 55 | A full save stands alone | 2 | | Held |
| 56 | `reshard` keeps every value | 23 | | Held |
| 57 | An export is one whole state | 1,686 | | Held |
| 58 | What is dropped stays gone | 238 | 500 | Held. Broken at `304f1ab`; see above |
| 59 | `session.write` is one step | 301 | | Held |
| 60 | A warm start copies exactly | 208 | | Held |
| 61 | An unknown version is refused, and nothing deleted | | 4 | Held. The store only, and no peer |
| 62 | `fit` runs each batch once, in order | 58,616 | | **Broken** by a known issue that these runs did not meet: [`replay_uses_the_successor_of_an_unsaved_variable`](bugs/replay_uses_the_successor_of_an_unsaved_variable.md), [`fit_accepts_an_inexact_loss_of_an_earlier_programs_write`](bugs/fit_accepts_an_inexact_loss_of_an_earlier_programs_write.md) |
| 63 | A crashed program carries on | 45 | | Held |
| 64 | Each Parquet row is used once in a pass | 1,815 | | **Broken** by a known issue that these runs did not meet: [`paused_twin_trains_on_rows_of_a_replayed_restart`](bugs/paused_twin_trains_on_rows_of_a_replayed_restart.md) |
| 65 | A bad data file fails its step | 2 | | Held |
| 66 | New files begin at their first batch | 2 | | Held |
| 67 | No NaN reaches a variable | 2 | | Held |
| 68 | A step reads the values from before it | 179,941 | | Held |
| 69 | No choice of the planner changes a bit | 58,559 | | Held. Placers only, on one processor |
| 70 | A retried step repeats its random numbers | 2 | | Held |
| 71 | PyTorch and ONNX models are right, or refused | | | Not exercised. `scripts/check-torch` has its tests |
| 72 | A workspace is open only to its users | 232 | 12 | Held |
| 73 | Revoked and expired users stay out | 108 | | Held. Revocation only |
| 74 | Only operators operate | 152 | | Held |
| 75 | Users read only under a read root | 2 | | Held |
| 76 | One user fails no other's step | 2,422 | 11,242 | **Broken** by a known issue that these runs did not meet: [`parquet_pages_escape_task_memory`](bugs/parquet_pages_escape_task_memory.md), [`reads_escape_task_memory`](bugs/reads_escape_task_memory.md) |
| 77 | Quotas and limits hold | 165 | 2 | **Broken** by a known issue that these runs did not meet: [`parquet_pages_escape_task_memory`](bugs/parquet_pages_escape_task_memory.md), [`marks_of_changed_rows_escape_task_memory`](bugs/marks_of_changed_rows_escape_task_memory.md), [`reads_escape_task_memory`](bugs/reads_escape_task_memory.md) |
| 78 | `owner=` is checked | 162 | | Held |
| 79 | The audit log is complete | 8 | | Held |
| 80 | A node's files are private | 2 | | Held |
| 81 | Certificates are replaced during training | 2,011 | 2,366 | Held |
| 82 | No node panics or ends by itself | 46 | 21 | Held |
| 83 | A frozen node that wakes changes nothing | 3,007 | 2,249 | Held |
| 84 | No transfer is taken for another's | 179,941 | | Held |
| 85 | Masters are replaced and nodes upgraded without loss | | 3,401 | Held. With one release only |
| 86 | Safety depends on no clock | | 1,181 | Held. Only the time of day was moved |
| 87 | Operations, gradients and optimizers are right | | 144 | Held. Twelve formulas and three optimizers |
| 88 | A step that fits runs | | 96 | **Broken** by a known issue that these runs did not meet: [`step_of_varying_size_stays_on_a_task_that_is_too_small`](bugs/step_of_varying_size_stays_on_a_task_that_is_too_small.md) |
| 89 | The status shows what is wrong | | 13 | **Broken** by a known issue that these runs did not meet: [`workspace_without_its_manifest_is_not_in_the_status`](bugs/workspace_without_its_manifest_is_not_in_the_status.md). The status only, and no metric |
