# A second agent took a machine's name in an election

**How it showed.** An agent was started by mistake under a running machine's name, just as the leader changed. It found the new leader first and got
the name, though it had none of the shards.

**Cause.** Only an agent that a leader had seen beside the holder was [kept out](replaced_agent_takes_its_name_back.md). Any other passed for a restart.

**Fix.** After an election, a machine with shards keeps its name for its recorded agent for as long as the leader waits for machines to find it. After
a restart of the masters, or a broken connection, a new agent still counts as a restart at once.

**Test.** `a_second_agent_that_is_started_during_an_election_does_not_take_the_name`, in the coordinator's `tests/namesakes.rs`. The test of
witnesses in `tests/copies.rs` needs a restarted agent to join before the others have assembled, and now restarts it just after the election.

**Cost.** A parameter machine that restarts during an election joins a few seconds later.
