# Is any promise weaker than in 0.2?

Someone who wrote none of the fixes went through every change to the README, `SECURITY.md`, `ARCHITECTURE.md`, `docs` and the public docstrings since `6402de0`, and compared each bug's cost with the changelog.
Another did the same for the changes since `71f22754`.

## Exceptions that excused an open bug

Each promise is back at its old strength, and the bug is fixed or is in the README's known issues.

| Where | What had been added | The bug |
|---|---|---|
| `promises.md` | One known gap may lose a save, in S3 | [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| `promises.md` | A workspace is idle from the moment of its save | [`training_stops_if_the_store_goes_just_after_a_save`](bugs/training_stops_if_the_store_goes_just_after_a_save.md) |
| `promises.md` | A drain's restarts count against a step that a silence has held up | [`drains_fail_a_long_step_after_one_brief_silence`](bugs/drains_fail_a_long_step_after_one_brief_silence.md) |
| `pytorch.md` | Threads and native code may log made-up values | [`torch_load_logs_made_up_values`](bugs/torch_load_logs_made_up_values.md) |
| `pytorch.md` | A module that is compared is judged by that alone | [`torch_branch_that_the_example_does_not_take`](bugs/torch_branch_that_the_example_does_not_take.md) |
| `data.md` | Files are known only by a sample | [`new_files_that_differ_outside_the_sample_are_begun_in_the_middle`](bugs/new_files_that_differ_outside_the_sample_are_begun_in_the_middle.md), which had no test or README line, and is now fixed |
| `data.md`, `sw.data.parquet` | Only batches stay out of the client, which must be able to read whole files | [`client_reads_the_whole_dataset`](bugs/client_reads_the_whole_dataset.md) |

## Costs of fixes

These stay, and the changelog says each. It had lacked or understated those that are marked *.

- **The store is needed** to make or drop a variable, to restore, to compile a step with a variable that it does not list yet*, and to make a workspace*.
- **More errors.** `compile` and `connect` can raise `OutcomeUnknown`. `sw.fit` raises `StepsLost` for steps from before its loop, and refuses to resume on variables that were written again. Of two programs of one run either may raise.
  A long step fails on a machine that is silent for half of the time. A save is refused for a manifest of over 512 MiB, or while a first value is lost*, and a full save while a variable has no room*.
  A stuck read fails the slow reads of its folder*. More graphs and models are refused, among them large meta weights whose initializer shards cannot draw.
- **Longer waits.** A drop can wait for more than 10 s*, and a stuck leader is replaced after 10 s. A machine with the only sound copy is waited for without end*. A user whose work has stopped two leaders is kept out.
- **Faults on thin links are found later.** A machine that freezes while it is taking a backlog is suspected up to 8 s later, and given up after up to 30 s where `failures.md` had 3.
  A link between machines that fails in one direction is cut after 8 s* and not 3. The bound of 30 s on a step's error is unchanged.
- **A mended file counts as new**, if it is mended [before `fit` has failed on it](bugs/mended_file_is_taken_for_a_new_one.md).
- **Fewer copies.** Steps go on without a standby that has hardly run for 5 s*.
- **Other changes.** A rollback can undo a drop. Removing a user restarts the workspace's steps*. The audit log can have `unknown` for an outcome*. Most of 0.2's loops cannot be resumed.

## Limits that were only written down

In 0.2 too, sharing and revoking needed the store, and an idle workspace's calls waited behind a change. The limits on very long histories replace a cluster that lost its leader for good at seven million steps.
Drains still count against a step that they have restarted eight times for each machine, so that its wait has an end. In 0.2 they counted from the first.

`SECURITY.md` had said that a task can pass its limit by about half, but reads and files could take any amount. Its figures for reads and headers, and the times in `promises.md`, were read against the code's constants, and not measured again.
Its advice on the room for parts had left out how far the writes of warm starts and saves can go, and now says so.

No file or commit message was found that speaks of anything but the product and its checks.
