# `fit` misses a write that a backup erased

**How it showed.** In `nights` with seed 83, another session wrote a loop's variable just after a backup was taken. The masters then lost their log, and the backup was put back.
The loop returned without the write, and raised nothing. It must raise `StepsLost`. `77ade63e` does the same.

**Cause, which has not been confirmed.** A loss that is not exact lists no keys, so the loop goes by the manifest's word on whether anyone else has written. The backup's manifest is older than the write.

**Still open.** One fix would be to take a loss across a new life of the store to hide a write.

**Test.** `tests/client/test_fit_across_a_backup.py`, which is expected to fail.
