# An open session misses the loss when the disks and the store go back

**Still open.** (lost data) If a stopped cluster's masters' disks and its store are both brought back from a backup of an idle workspace, a session that stayed open can go on without its later steps and saves, and no loss is recorded. After such a `put-back`, start the masters on empty folders.

**How it showed.** [The thirteenth check](../promise-check-13.md) saw step numbers used twice in a record with old disks and put-backs, at `dd8ab6c7`. In the reduced case a session had saved 15, another ran 20 steps after the restart, and the first then read 5 with no error, in 3 runs of 3. It was told if it came first, if the agents had stayed up, or if the disks were empty.

**Cause.** A resting workspace asks no witness, and the backup's manifest agrees with the old log. Only `roll_back_if_session_is_ahead` is left, which compares step numbers, and other sessions' steps soon pass those.

**A way out, not tried.** Roll back blindly when a log that is in doubt finds a new life of the store.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.
