# A drain goes on copying to a machine that has notice too

**How it showed.** Found by the independent test pass on operating. Two machines were given notice 3 s apart. The first's shard was copied to the second, and lost with both.

**Cause.** Nothing closed a stream whose destination had begun to drain.

**Fix.** `shards/giving_up` closes it, unless the shard is doomed and has nowhere else to go. See [the rule for rescues](../rescuing-shards.md).

**Test.** `a_shard_goes_elsewhere_if_its_destination_is_given_notice_too` in the coordinator's `tests/notices.rs`.
