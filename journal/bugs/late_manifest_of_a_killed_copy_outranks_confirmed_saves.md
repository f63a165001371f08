# The late manifest of a killed copy outranks confirmed saves

**Found by** the test pass on the fixes to the store, at `bff728ca`. It came with [a copy's place in the order](../a-copys-place-in-the-order.md).

**How it showed.** A job opened `w` during a copy of `w`, and saved. The command had been killed, and its manifest landed after that. An export then gave the copy, and so did a recovery with no log.

**Cause.** The leader looked only for the copy's manifest, and left it to the command to take a late one back.

**Fix.** The leader confirms no first manifest while a higher mark is there. It hands over, and the next leader's token is above every mark's. The command writes each mark before it looks for the leader's manifest.

**Cost.** To open the name of a copy that was cut short before its first file takes a change of leader.

**Test.** `test_the_late_manifest_of_a_killed_copy_outranks_no_save`, in `tests/cluster/test_copies_and_leaders.py`.
