# Two faults elsewhere failed a long move

**How it showed.** A move of some minutes got `Unavailable` after a machine that it did not use had been lost, for no time at all, once a minute. A long search for a plan was charged in the same way.
This came in with [the account of stalls](../one-account-of-stalls.md).

**Cause.** Any wait in the 10 s after a fault was charged as a wait for the recovery from it. So two faults within five minutes used up a call's 19 s, though neither had held it up.

**Fix.** The leader keeps those charges apart. If the call is still waiting 15 s after the last fault, it is waiting for work, and they are taken back. One setback takes their place, since
the fault may have undone that work. So a wait that every fault starts again still ends, at the tenth.

**Test.** The coordinator's `a_long_move_outlasts_a_few_faults_elsewhere` and `a_long_search_for_a_plan_outlasts_a_few_faults_but_not_ten`.
