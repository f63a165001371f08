# A waiting evaluation stops another session's training

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** A long step wrote only `x`, and a trainer of `y` went on beside it. Once a third session submitted `x + y`, the trainer committed nothing for 40 s and got no error. It went on when that step was cancelled.

**Cause.** `Ahead::add` in `crates/coordinator/src/steps/order.rs` lets writers overtake a reader only if it can be given its number now. One that must follow an uncommitted writer is not `is_clear`, so all the variables that it reads go into `used`, and `Ahead::allows` then keeps every later writer of any of them from committing.

**Fix.** Such a reader is taken back once a staged step waits only for it, and a step has run for half a second (`steps/readers.rs`). It is then launched on the committed versions, and is given its number before any writer commits.
[The options](../calls-that-wait-only-for-their-own.md) are in the journal.

**Test.** `test_an_evaluation_that_waits_for_a_long_step_holds_back_no_training` in `tests/cluster/test_neighbours.py`. It also checks each value against the order.

**Cost.** The reader runs twice, as do its session's later steps that had begun.
