# A master that could not vote looked healthy

**How it showed.** A master whose disk was full never voted again, but `/readyz` gave 200 and no alert fired. Stopping one other
master then stopped the cluster.

**Cause.** `/readyz` asked only whether the dashboard's own client had heard from a leader.

**Fix.** `/readyz` also needs the master to be a voter in its last committed membership. Each master exports that as
`stepwise_is_voter`, and `StepwiseMasterNotVoting` fires after five minutes.

**Test.** `test_a_master_is_ready_only_while_it_votes` in `tests/cluster/test_replacing_masters.py`, and
`tests/monitoring/alerts_test.yml`.
