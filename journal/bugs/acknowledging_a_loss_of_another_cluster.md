# Acknowledging a loss of another cluster hid a session's own

**How it showed.** Two clusters each had a workspace of one name. A session of one acknowledged the other's loss, which covered its own.

**Cause.** Both had given their first workspace the same folder, and [a loss was known by its
folder](acknowledging_another_workspaces_loss.md).

**Fix.** A loss is now known by its store's identity as well. The cluster's would not do, since that changes when the masters' log is lost.
Two clusters on copies of one store are still not told apart.

**Test.** `test_a_loss_of_a_namesake_on_another_cluster_cannot_be_acknowledged`, in `tests/client/test_losses.py`.

**Cost.** The protocol's `WorkspaceIdentity` has one more field.
