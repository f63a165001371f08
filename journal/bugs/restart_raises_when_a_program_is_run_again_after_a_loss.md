# `restart` raises when a program is run again after a loss

**Still open.** (other) If a program calls `data.restart(session)` before its first `sw.fit`, and is run again after its unsaved steps were lost, that call raises `StepsLost` where `fit` would have recovered. Restart only between two loops, or use one loop with `epochs=`.

**Found by** the test pass on the clients. `dd8ab6c7` does the same.

**Cause.** `restart` reads the dataset's position, which the run may not do until it has acknowledged the loss. Only `sw.fit` acknowledges one by itself.

**Weighed, and not built.** The call could return and leave its step to the next loop. But a program that then acknowledged the loss and ran plain steps would read from the old position, in silence.
To make that step at the acknowledgement would mend that, but a program that only restarts and exits would still have returned with nothing done.

**Test.** `tests/open_bugs/test_open_reruns_of_passes.py`.
