# A dead agent's late join takes the name from the live one

**How it showed.** In the simulator's `slow-steps` 740155830, a machine crashed five times while a partition kept it from the leader. When that healed, the joins of its dead lives arrived after
that of the live one. The live agent was then kept out for 45 s, of which 32 came after the last fault. There the crashes had already taken the shards.

In the test the live agent still has its shards. If it goes on asking, the workspace rolls back when the grace ends, and the client gets `StepsLost` for a step that the agent still held. Saves are not touched.

**Cause.** An agent that the ledger does not know passes for a restart, and gets the name as soon as the holder's connection is gone. The holder then becomes a
[namesake](replaced_agent_takes_its_name_back.md), and is kept out until the new one has been away for the whole `shard-grace`. Nothing checks that the new one is alive, or that it is the later.

A real agent sends its join only after the leader has answered its hello. So the join must be held up just then, outlive its agent, and arrive while the next agent's connection is broken. The simulator
has no hello, which makes this likelier there. It has not been seen with real processes. A second agent that is started during such a break, and soon stopped, would do the same.

If the dead agent had offered other tasks, its join also *retired* the live machine.

**Fix.** A join shows only that its agent lived when its connection was opened, and a dead agent's was opened before its successor was started. So the transport numbers
each connection before it answers the hello, and the leader closes a join that came on an older connection than the holder's. If the holder has not joined in this term, the start of the term stands
in for its connection, for every agent but the holder itself. A live agent that is turned away just asks again. The simulator already numbered its sockets as they were opened.

Letting the holder keep its standing until the new agent has answered its welcome was tried first. It still retired the machine, and broke a test of namesakes.

A second agent that is really started during a break in the holder's connection is still taken for a restart, since nothing tells the two apart.

**Tests.** The last three in the coordinator's `tests/namesakes.rs`, and `connections_are_numbered_before_their_handshakes` in the transport's.
