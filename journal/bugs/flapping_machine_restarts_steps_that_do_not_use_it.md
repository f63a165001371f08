# A flapping machine restarts steps that do not use it

**How it showed.** In a scripted test, a machine that held only another session's variable lost its connection every 15 s. A step that needed a minute, and nothing
on that machine, was restarted each time, and then got `Unavailable`. Freezes of 3 s in place of the lost connections did it no harm.

**Cause.** The loss of a machine that holds any of a workspace's shards ended its epoch, and that restarted all its running steps. Each restart was charged to them in
[the account of stalls](../one-account-of-stalls.md).

**Fix.** If steps are running and no attempt in the order needs the machine, the epoch goes on. All that the machine has staged in it has then committed, so it has nothing to undo.
When it is back it enters the same epoch again, as a machine with no shard always did, and must confirm its copies before they are used. The epoch still ends during a reshard, or
a first write to a variable that has a shard there. Shards fail over from it within the epoch too. A copy that comes back does end the epoch, so a flapping machine gets no new copy while a step that has been restarted twice is running.

[A step that waited for its turn](flapping_machine_fails_a_step_that_waits_its_turn.md) needed more.

**Test.** `a_long_step_finishes_beside_a_flapping_machine_that_it_does_not_use` and the tests beside it, in the coordinator's `tests/stalls/bystanders.rs`. Its `tests/kept_epochs.rs` has a case for each condition, which
fails if that is removed: an attempt or an aborted slot on the machine, a first write that is running or ready, a reshard, and a copy that is back but unconfirmed.

**Cost.** If only a flapping machine could take a shard's second copy, the shard goes without one until such a step ends.
