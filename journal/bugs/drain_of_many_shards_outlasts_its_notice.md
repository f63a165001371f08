# A drain of many small shards outlasts its notice

**Found by** the test pass on the leader's fixes.

**How it showed.** Beside 30 idle workspaces of 400 shards, two drains took 18.3 s where `dd8ab6c7` took 4.6. With 45 on two cores, both builds outlasted the notice of 25 s. Each figure was one run, on an overloaded machine.

**Cause.** Each stream installs a plan on two agents. An agent went through all its plans at each installation and each removal, so its work grew with the square of the shards in flight. That was over half of all processor time in a profile of 60 workspaces. `dd8ab6c7` does the same.

The wrong guess was that naps had made drains slower. In five runs of each build in turn, at a load of 75 to 115, the two drains took 1.9 to 2.7 s with naps and 3.8 to 5.3 s at `dd8ab6c7`. But a nap could delay a rescue that had to begin again, by 20 µs for each idle copy in the cluster.

**Fix.** An agent counts its plans by peer, and forgets a program by its id. A workspace takes no nap while one of its holders has notice. Two drains beside 60 workspaces then took 4.7 s, where they took 9.3, in one run of each.

**Test.** `the_streams_of_a_drain_cost_an_agent_work_in_proportion_to_their_number` in the worker's `agent/mod.rs` counts work, and `a_rescue_that_must_begin_again_waits_for_no_nap` in the coordinator's `tests/many_workspaces.rs` uses its simulated clock.

**Cost.** None.
