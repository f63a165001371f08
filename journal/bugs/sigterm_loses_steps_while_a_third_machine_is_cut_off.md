# SIGTERM moves nothing while a third machine is cut off

**How it showed.** Found by the independent test pass on shards and commits. In 9 of 37 clusters the notice ran out, though a sound machine had room.

**Cause.** Both ends of any cut link were barred from taking copies.

**Fix.** An endangered shard may go to any machine that its home reaches. See [the rule for rescues](../rescuing-shards.md).

**Test.** `a_machine_that_is_cut_off_keeps_no_shard_from_its_peers` in the coordinator's `tests/notices.rs`.
