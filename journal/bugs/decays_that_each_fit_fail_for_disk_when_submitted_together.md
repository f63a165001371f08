# Decays that each fit fail for disk when they are submitted together

**Found by** the independent test pass on arithmetic, at `dd8ab6c7`.

**How it showed.** Eight steps that each decay one table were submitted behind a slow step. Some failed because their files would take "over 4 times the limit". Each runs alone.

**Cause.** `Disk::admit` in `crates/worker/src/executor/memory.rs` refuses with a plain error, which `failure_of` does not count as a shortage. So the step is not tried again alone, as one that is refused memory is, although the files are those of earlier steps that are about to commit. Steps in flight are limited only for each plan by itself.

**Fix.** A file that would fit without its user's other files is refused as memory is, so its step is tried again alone (`executor/memory/disk.rs`).

**Test.** `test_decays_that_each_fit_can_be_submitted_together` in `tests/cluster/test_room_beside_pins.py`.

**Cost.** A step that cannot fit on the disk by itself is tried a few more times before it fails.
