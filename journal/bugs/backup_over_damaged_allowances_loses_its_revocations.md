# A backup that replaced damaged allowances lost its revocations

**How it showed.** The only copy of the allowances was damaged, and an operator put a backup's older file in its place. The leader wrote its own empty
allowances over that, so every revoked user was let in. Separately, an election just after the damaged file was deleted left the allowances that had been set again
in the log alone, and a file that could not be read at all was never written again.

**Cause.** The leader took the end of the damaged file for the operator's word that the log had everything. Only that leader then knew that a write
was owed. A read-back that failed was passed over.

**Fix.** When the damaged file is gone, the leader lists what is left, and takes in any file that the log never had. What was set meanwhile goes on
top. The log records that the store lacks its allowances. A file that is too large, or that fails three reads on a store that can be listed, counts as
damaged.

**Test.** In the coordinator's `tests/access`: `a_backups_allowances_take_the_place_of_a_damaged_file`, and the two after it.
