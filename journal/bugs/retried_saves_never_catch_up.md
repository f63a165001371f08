# Retried saves never caught up

**How it showed.** In the simulator's `flaky-stores` 102170312, three clients' saves kept failing for two minutes after the store had healed.

**Cause.** Each save took about 10 s there. Saves share a checkpoint once the first has waited 10 s, but a client that gave up and asked again began that wait afresh.

**Fix.** A save's wait counts from the first that its session has given up and that is still in the queue.

**Test.** In the coordinator's `tests/stalls/retries.rs`, `saves_that_are_tried_again_share_one_checkpoint`.
