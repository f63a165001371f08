# A waiting evaluation stops another session's training

**Still open.** (other) A step that only reads, and that waits for one session's long step or large write, holds back every other session's steps that write what it reads. Cancel it, or submit it after the long step.

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** A long step wrote only `x`, and a trainer of `y` went on beside it. Once a third session submitted `x + y`, the trainer committed nothing for 40 s and got no error. It went on when that step was cancelled.

**Likely cause.** `Ahead::add` in `crates/coordinator/src/steps/order.rs` lets writers overtake a reader only if it can be given its number now. One that must follow an uncommitted writer is not `is_clear`, so all the variables that it reads go into `used`, and `Ahead::allows` then keeps every later writer of any of them from committing.

**Test.** `test_an_evaluation_that_waits_for_a_long_step_holds_back_no_training` in `tests/open_bugs/test_open_neighbours.py`.
