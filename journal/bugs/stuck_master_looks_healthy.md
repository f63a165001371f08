# A master whose coordinator was stuck looked healthy

**How it showed.** In a test, a master whose coordinator's thread was blocked passed the lead on, and then gave 200 for `/healthz` and `/readyz`. No metric or alert showed it. So no liveness probe would
restart it, and a cluster could be left with one master that can lead, with nobody knowing.

**Cause.** The coordinator [was given a thread of its own](long_history_leaves_no_leader.md). Until then it shared the listener's, so a master that was stuck answered no probe.

**Fix.** Both checks give 503 for as long as the watch on that thread finds it stuck. `stepwise_is_stuck` says the same, and `StepwiseMasterStuck` fires after five minutes.

**Test.** `a_master_whose_coordinator_is_stuck_does_not_look_healthy`, in `crates/master/src/tests.rs`, and `tests/monitoring/alerts_test.yml`.

**Cost.** The example for Kubernetes restarts a master after one turn of over two minutes, as it did in 0.2.
