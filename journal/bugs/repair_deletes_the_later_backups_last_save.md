# A repair deletes the later backup's last save

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** The right backup followed a wrong one. Its last save was retired within seconds, though nobody had saved.

**Cause.** The leader's own repair cut the kept checkpoints down to five.

**Fix.** A save that nobody is told of retires only others of its kind.

**Test.** `test_a_repair_leaves_the_right_backups_last_save`, in `tests/cluster/test_after_a_put_back.py`.

**Cost.** None.
