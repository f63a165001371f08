# A save of a long history is not confirmed

**How it showed.** In `long_history`, with real processes and no fault, the first save after 2.7 million steps with keys of 1 kB raised `OutcomeUnknown` after 25 s, saying that the store had made no headway.
On a less busy machine the same save wrote 2.7 GB of history in 23 s, and succeeded.

**Cause.** The leader writes the history that a save needs one file after another, each of up to 65,536 steps, and three rules take that time for a store that is silent.

- `store_work_bytes`, in `workspace/store_waits.rs`, counts only variables. If they take less than 1 MiB the whole wait is a stall, and the client gives up after 25 s.
- `note_store_answer`, beside it, does not count a finished file of history as progress. That matters only once the work counts as large, and a request has lately failed.
- `give_up_on_store`, in `durability/gate.rs`, refuses a save that has waited 24 s for its manifest, which comes after the last file. So a large workspace gets `SaveUnfinished`.

The checkpoint is in the log by then, and the leader goes on writing. Nothing is lost, and a later save needs only the files that are left.

**Still open.** Counting a finished file as progress was tried, and changed neither outcome. The test passes if the first and the last rule are lifted as well, but those are what ends a call in time on a store that is
slow or silent, and the last holds for steps and drops too. They must still end a save whose files are tiny, or whose parts hang while its history is written. No fix that does so has been tried.

**Test.** `a_save_goes_on_while_its_history_is_being_written`, in the coordinator's `tests/long_turns.rs`, is expected to fail. It saves 15 files that take 2 s each, in a small workspace and in a large one.
