# Small fetches expire with the masters' log

**Still open.** (other) If a step's answer is lost and then the masters' log is, the step raises `ResultExpired` however little it fetches, which ends a `sw.fit` that has `on_result`. The step has committed, so go on, or call `fit` again in the same run.

**Found by** [the sixth check of the promises](../promise-check-6.md).

**How it showed.** Two loops raised `ResultExpired` for fetches of under 300 bytes, when answers were lost and then the log. Their weights ended right. [The eighth check](../promise-check-8.md) saw it once more, when answers were lost and then steps. The documents allow it.

**Likely cause.** Only the masters' log keeps fetches (`crates/ledger/src/fetches.rs`). A workspace that is recovered from the store knows that the step committed, and not what it fetched.

**Weighed, and not built.** Only the store outlasts the log. A manifest would have to carry every fetch that may not have been delivered, which is up to 1 MiB for each session, and one is written about every second while a workspace changes.
A file beside each checkpoint would cost less, but is a new kind of stored object, with its own garbage, backups and quota. The error is true, and no step is lost.

**Test.** `test_the_small_fetches_of_a_saved_step_outlast_the_masters_log` in `tests/cluster/test_lost_answers.py`.
