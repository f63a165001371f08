# A commit cleared the stalls of a step that was itself stuck

**How it showed.** In the simulator's `backups`, seed 913026887, a step waited 18 s for a leader. Then its shard's machine froze, and an earlier step that did not need that machine committed. It got `Unavailable`
12.5 s after the freeze, and 31.3 s after it was submitted. `uploads` 33002108 took 32.1 s in the same way.

**Cause.** A commit clears all that its step was charged with, for the steps behind it too, and that includes time with no leader. The simulator starts a step's clock again only if all that it needs is within reach then.

**Fix.** A step is stuck if it has been stalled for 3 s since the last commit ahead of it, and for all but 1.5 s of the time since then. It is then charged with its stalls of the last 30 s, whatever
has committed. So a short silence still fails no step at the end of a long queue. A save's wait for the store, or a ping's behind large feeds, leaves no step stuck. Both seeds now end after 25 s.

**Test.** `a_commit_gives_no_new_patience_to_a_step_that_has_been_stuck_ever_since` and the test after it, in `crates/client/tests/session/stalls.rs`, and
`a_commit_clears_nothing_for_a_step_whose_own_shard_is_out_of_reach`, in the protocol's `stalls.rs`.

**Cost.** A backlog that commits only between outages of 3 s or more, which take up 20 s of 30, now fails as a single step would.
