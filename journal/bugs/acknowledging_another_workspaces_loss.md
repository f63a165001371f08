# Acknowledging another workspace's loss rolled a healthy one back, or hid a real loss

**How it showed.** A handler acknowledged one error on two sessions. At the next change of leader the healthy workspace was rolled back, or
its session was never told of a loss of its own.

**Cause.** A loss did not say whose it was. The leader cut the generation down and said yes, and the client kept the one that it had asked
for.

**Fix.** A `Loss` has its workspace's name and folder, and `acknowledge` raises `InvalidRequest` for another's. The leader also refuses a
generation that the workspace has not had. Workspaces of two clusters can have the same name and folder, so
[the store counts too](acknowledging_a_loss_of_another_cluster.md).

**Test.** `test_another_workspaces_loss_cannot_hide_a_sessions_own` in `tests/client/test_losses.py`, and the coordinator's
`a_loss_that_the_workspace_has_not_had_cannot_be_acknowledged`.

**Cost.** The protocol's `Loss` has two more fields.
