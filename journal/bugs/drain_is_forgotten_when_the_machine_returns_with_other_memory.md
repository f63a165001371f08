# A drain is forgotten when the machine returns with other memory

**How it showed.** Found by the independent test pass on operating. A drained machine was given shards again unasked, and stopping it lost steps.

**Cause.** Other tasks make a new entry, which was never draining.

**Fix.** The new entry inherits the drain.

**Test.** `a_drained_machine_stays_so_though_it_returns_with_other_memory` in the coordinator's `tests/notices.rs`.
