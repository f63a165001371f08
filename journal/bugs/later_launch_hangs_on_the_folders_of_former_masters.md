# A later launch hangs on former masters' folders

**How it showed.** Found by the independent test pass on operating. After launches with three masters, one and three, and a flipped bit, the last hung for an hour.

**Cause.** The first launch's two unused logs were revived, and found the store fenced by a stranger.

**Fix.** A launch removes the folders of the masters that it does not start. One that is fenced out all the same says so. Letting it take the store regardless was rejected, since it could then take it from a running cluster.

**Test.** The last two in `tests/launch/test_later_launches.py`.
