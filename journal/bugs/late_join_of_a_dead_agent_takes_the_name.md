# A dead agent's late join takes the name from the live one

**How it showed.** In the simulator's `slow-steps` 740155830, a machine crashed five times while a partition kept it from the leader. When that healed, the joins of its dead lives arrived after
that of the live one. The live agent was then kept out for 45 s, of which 32 came after the last fault. There the crashes had already taken the shards.

In the test the live agent still has its shards. If it goes on asking, the workspace rolls back when the grace ends, and the client gets `StepsLost` for a step that the agent still held. Saves are not touched.

**Cause.** An agent that the ledger does not know passes for a restart, and gets the name as soon as the holder's connection is gone. The holder then becomes a
[namesake](replaced_agent_takes_its_name_back.md), and is kept out until the new one has been away for the whole `shard-grace`. Nothing checks that the new one is alive, or that it is the later.

A real agent sends its join only after the leader has answered its hello. So the join must be held up just then, outlive its agent, and arrive while the next agent's connection is broken. The simulator
has no hello, which makes this likelier there. It has not been seen with real processes. A second agent that is started during such a break, and soon stopped, would do the same.

**Still open.** No fix was tried, since it was found too late to test one. The holder could keep its standing until the new agent has answered its welcome.

**Test.** `a_join_that_arrives_after_its_agent_has_died_does_not_keep_out_the_one_with_the_shards`, in the coordinator's `tests/namesakes.rs`, is expected to fail. Without the late join it passes.
