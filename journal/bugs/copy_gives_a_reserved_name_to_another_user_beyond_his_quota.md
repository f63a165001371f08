# A copy gives a reserved name to another user, beyond his quota

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** A name was reserved for one user, who got `Denied` after the copy. Its owner had a quota of 1 MB, and now 3.2 MB of variables.

**Cause.** Neither the command nor the leader that took a copy in looked at the allowances.

**Fix.** The command reads the store's allowances. It refuses a name that is reserved for another user than the owner, and variables that would pass the workspace's or the owner's memory quota.

**Test.** `test_a_copy_does_not_take_a_name_that_is_reserved_for_another_user` and `test_a_copy_counts_against_its_owners_quota`, in `tests/cluster/test_backups_beside_drops.py`.

**Cost.** If the owner has a quota, the command reads every workspace's manifest.
