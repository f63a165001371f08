# Errors of the store showed other users' figures

**How it showed.** Every user's status gave the reason why each workspace could not be recovered, and what a failing store had last said. Both name files, and the name of a file of history has
its first and last step. SECURITY.md keeps a workspace's figures from those who may not open it.

**Cause.** The texts were written for operators. Nobody can tell whose an unrecoverable workspace is, so they went to everyone.

**Fix.** A user is told only which workspace cannot be recovered, since names are no secret, and the version of its format if that is why. The store's last error names a workspace's folder and not the file. So does the error that a task hands on from one workspace's
save or load to another's that was waiting. The leader's log has both in full.

**Test.** `no_user_learns_the_steps_of_a_workspace_that_cannot_be_recovered` and `no_user_learns_the_steps_or_rows_of_a_workspace_from_a_failing_store`, in the coordinator's `tests/access`,
with `a_user_is_told_that_a_workspace_is_of_a_newer_format_and_not_that_it_is_damaged`.
`a_failure_that_saves_share_names_no_file_of_another_workspace` in `crates/worker/src/task/tests.rs`, and
`a_read_that_fails_with_a_silent_one_names_no_file_of_another_workspace` in `crates/node/src/store.rs`.
