# SIGTERM moves nothing to a machine that once stuttered

**How it showed.** Found by the independent test pass on shards and commits. The only machine with room had stalled 10 s before. No stream opened, and the workspace rolled back.

**Cause.** `place_new_copies` struck out such machines, whatever the danger.

**Fix.** They are a last resort. See [the rule for rescues](../rescuing-shards.md).

**Test.** `a_machine_that_has_stuttered_takes_a_shard_that_has_nowhere_else_to_go` in the coordinator's `tests/notices.rs`.
