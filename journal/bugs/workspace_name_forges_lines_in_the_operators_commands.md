# A workspace's name forges lines in the operator's commands

**Still open.** (other) `stepwise status`, `workspaces` and `checkpoints` print the control characters in a workspace's name, so a user can forge lines in an operator's terminal. Use `--json` if you do not trust the users.

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** A user opened a workspace whose name clears the screen and begins the line "machine-7  DOWN". All three commands printed it raw.

**Likely cause.** Names may hold control characters, and `Table` in `crates/cli/src/table.rs` prints its cells as they are.

**Test.** `test_the_commands_print_no_control_character_of_a_workspaces_name` in `tests/open_bugs/test_open_access.py`.
