# One slow destination holds up a drain

**How it showed.** Found by the independent test passes, as a lead. A shard whose destination's link is thin stays on its way there until the notice ends.

**Cause.** A stream was given up only when it failed.

**Fix.** Tasks report what they have yet to send, and a shard that would be late goes elsewhere. See [the rule for rescues](../rescuing-shards.md). A drain that has no deadline still waits.

**Test.** `a_shard_goes_elsewhere_if_it_would_arrive_too_late_and_not_otherwise` in the coordinator's `tests/notices.rs`, and the judge's scenario `notices`.
