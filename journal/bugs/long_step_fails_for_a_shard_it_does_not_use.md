# A long step failed for a shard that it did not use

**How it showed.** While one session kept asking for a frozen shard, another's healthy step of 45 s got `OutcomeUnknown` after 25 s.

**Cause.** Trouble was one flag for the whole workspace, and every client was told of it.

**Fix.** The flag is gone. In [the account of stalls](../one-account-of-stalls.md), trouble is charged to the call that met it and to that session's later calls.

**Test.** In the coordinator's `tests/stalls/bystanders.rs`, `a_long_step_is_charged_nothing_for_a_shard_that_it_does_not_use`, and in the client's tests `a_later_calls_stalls_are_not_charged_to_a_long_step`.
