# Drops starved a long step

**How it showed.** A step of 20 s had no outcome while another session dropped a variable every few seconds.

**Cause.** Each drop ended the epoch, after waiting 10 s at most, and such a restart counted for nothing.

**Fix.** A drop is recorded and answered at once. The end of the epoch, at which tasks let the shards go, waits for a protected step unless that step uses the variable. If any running step does, the drop waits until a protected step has run for 12 s. Each restart after that is one of ten setbacks for the steps that use it.

**Test.** In the coordinator's `tests/stalls/drops.rs`, `a_long_step_finishes_beside_drops_which_do_not_wait_for_it`.

**Cost.** The dropped variable's memory stays taken, and is counted, until that epoch ends.
