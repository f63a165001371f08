# Counting lost steps took time in the square of the losses

**How it showed.** Every status call and every rollback counted a workspace's lost steps, which took 0.13 s at 1,400 losses and grew with the history.

**Cause.** For each loss, the count walked back to the first step from both ends of the rollback, and then went through each lost number.

**Fix.** The walk goes back from whichever end is later until the two meet, and counts whole stretches.

**Test.** In `crates/coordinator/src/tests/long_turns.rs`, `counting_lost_steps_goes_through_each_loss_once` counted 91,000 for 300 losses before. A
property test in `crates/ledger/src/history.rs` compares the walk with one through every step.
