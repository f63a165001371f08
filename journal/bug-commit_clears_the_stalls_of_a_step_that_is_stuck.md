# A commit clears the stalls of a step that is itself stuck

**How it showed.** In the simulator's `backups`, seed 913026887, a step waited 18 s for a leader. Then its shard's machine froze, and an earlier step that did not need that machine committed. It got `Unavailable`
12.5 s after the freeze, and 31.3 s after it was submitted. `uploads` 33002108 took 32.1 s in the same way.

**Cause.** A commit clears all that its step was charged with, for the steps behind it too, and that includes time with no leader. The simulator starts a step's clock again only if all that it needs is within reach then.

**Still open.** No fix has been tried. The account could be left uncleared for a step that is stalled at that moment. But a short silence could then fail a step at the end of a long queue, for
stalls that its predecessors had outlasted.

**Test.** `a_commit_clears_nothing_for_a_step_whose_own_shard_is_out_of_reach`, in the protocol's `stalls.rs`, is expected to fail.
