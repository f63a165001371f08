# The pending gradients of steps in flight pass a quota

**Still open.** (other) A job with a delay can pass its memory quota by one gradient for each step in flight, even a lone step. Its next step raises `PlacementError`, and `session.apply_pending` frees them. Leave each quota room for the delay times a batch's distinct rows.

**Found by** the test pass on quotas.

**How it showed.** `sw.fit` held 76 MB under a quota of 14 MB.

With one step at a time, and gradients of 17 MB, it held 56 MB under a quota of 50, and the next step was refused (three runs of three). So a lone step passes it by its own gradient, for the same cause.

**Cause.** The leader checks the quota when it launches a step, by the sizes that tasks have reported. A gradient's size is known only once its step has run.

**Why it stays.** Three ways were weighed, and none was built.

- To reserve the most that a step could add is to reserve its whole table. Every delayed job with a quota would then run one step at a time, and that step could still pass.
- A task cannot refuse the write, since it knows nothing of what the step adds on other tasks.
- A check at the commit would be exact. But a task's sizes go straight to the leader, and its end of the step goes through other agents, so the commit can come first. The sizes would have to travel with that end, and be exact at every step.

**Test.** `test_no_step_commits_pending_gradients_beyond_a_quota` in `tests/open_bugs/test_open_margins.py`.
