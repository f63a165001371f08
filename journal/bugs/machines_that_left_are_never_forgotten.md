# Machines that had left were never forgotten

**How it showed.** After 1,000 machines had come and gone, a model that was too large gave `Unavailable` and not `PlacementError`. All of them showed
as down for good. The master also seemed to grow by 3 kB for each session.

**Cause.** Every machine that was away counted as one that would come back, and the model would have fitted if they all had. The sessions were no
leak. Over 14,000 sessions of one step each, the first 2,000 cost 4 kB each, and those after the 6,000th about 0.6 kB. What goes on growing is the
history and the index of their steps' keys, which `record_bytes` counts.

**Fix.** A machine with no copy of any shard becomes `Forgotten` after ten minutes away, the earliest first, while more are expected than were ever
present at once. Any other does after a day, unless a spare may be standing in for it (`cluster/departures`). It then leaves the status and all
reckoning of room. It keeps its small entry in the ledger, so it has its id and its drain if it comes back. An election starts these clocks again.

**Test.** The coordinator's `tests/departures.rs`.

**Cost.** The masters' log has a new kind of presence. A step that is pinned to a forgotten machine gets `PlacementError`.
