# `fit` missed a rollback that its callback had acknowledged

**How it showed.** A callback met `StepsLost` and acknowledged it, or restored, or ran a second loop. `fit` went on at its next index, and
reported success with 66 of 200 rows untrained.

**Cause.** The loop learned of a rollback only from an error that reached it, and an acknowledgement holds for the whole session.

**Fix.** A session tells its running loops of each new loss before it acknowledges that. A loop looks before every step, under a lock that
the acknowledgement also takes, so another thread cannot slip one in between. It looks again before and after the final save. A callback
that restores every time would now make the loop go round for ever, so the loop raises after eleven such setbacks with no progress between
them. A loss of another workspace is raised, and not acknowledged.

**Test.** `test_it_replays_a_rollback_that_its_callback_has_accepted` and `test_a_callback_that_always_restores_ends_the_loop`, in
`tests/client/fit_recovery/test_fit_rollbacks.py`.
