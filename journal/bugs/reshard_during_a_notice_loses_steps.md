# A reshard or a restore during a notice loses steps

**Found by** following a lead of [the thirteenth check](../promise-check-13.md), which had read that a reshard may place new homes on a machine that is being drained.

**How it showed.** A shard needed 14 s on its link, and its machine was given 25. After 11.5 s the program resharded another, tiny variable. The notice ran out, and 12 steps were lost. With no reshard the agent stopped after 15 s. A restore at that moment also made the notice run out.
With only one parameter machine, a reshard put all the new shards on that machine as it was leaving.

**Cause.** Both calls close every stream of their workspace, so the rescue began again. And a machine that is being drained is a last resort for as long as it holds anything.

**Fix.** Both wait while a shard is being rescued. No new shard goes to a machine that has been given notice, and those that are loading when it comes are placed afresh.
That first left compiles out, and the test pass on fixes lost 110 steps of one job by starting another on the leaving machine. Now a machine with notice is no parameter task to wait for and no home in a recovery, and a plan that would make a variable there waits until it is empty.
A later pass lost steps to a `grow` that ended during a notice, since that makes its variable afresh on the same tasks. It now waits as a restore does.
A drain with no deadline still leaves its machine a last resort: that loses nothing, and smaller shards may be the only way to empty it.

**Test.** `a_reshard_or_a_restore_waits_for_a_shard_that_is_getting_away`, `the_end_of_a_growth_is_not_even_looked_at_while_a_shard_is_getting_away`, `no_variable_is_made_on_a_machine_that_has_been_given_notice` and `no_new_shard_is_left_on_a_machine_that_is_given_notice_while_it_loads`, in the coordinator's `tests/notices.rs`.

**Cost.** Those calls can take as much longer as the notice lasts. While the only parameter machine is leaving, a compile that makes variables waits for another, as it would once that had gone.
