# `stepwise masters` does not say whom a resumed master waits for

**How it showed.** Found by the independent test pass on operating. After `resume` and a restart, it gave no advice.

**Cause.** It looked only at the voters, and a bootstrap also waits for most member slots.

**Fix.** It asks the rule for bootstraps.

**Test.** `a_master_that_was_resumed_alone_says_whom_it_waits_for` in consensus's `rejoin/tests.rs`.
