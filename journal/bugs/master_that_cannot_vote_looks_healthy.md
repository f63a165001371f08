# A master that could not vote looked healthy

**How it showed.** A master whose disk was full never voted again, but `/readyz` gave 200 and no alert fired. Stopping one other
master then stopped the cluster.

**Cause.** `/readyz` asked only whether the dashboard's own client had heard from a leader.

**Fix.** `/readyz` also needs the master to be a voter in its last committed membership. It must also have heard from a leader in
the last ten seconds, and have no write of its log that has taken that long. Each master exports that as `stepwise_is_voter`, and
`StepwiseMasterNotVoting` fires after five minutes.

**Test.** `test_a_master_is_ready_only_while_it_votes` in `tests/cluster/test_replacing_masters.py`,
`tests/monitoring/alerts_test.yml`, and the two tests of `crates/consensus/tests/faults` that end in
`does_not_call_itself_a_voter`.
