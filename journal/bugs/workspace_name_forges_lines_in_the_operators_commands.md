# A workspace's name forges lines in the operator's commands

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** A user opened a workspace whose name clears the screen and begins the line "machine-7  DOWN". All three commands printed it raw.

**Cause.** Names may hold control characters, and `Table` in `crates/cli/src/table.rs` prints its cells as they are.

**Fix.** All that the commands print has its control characters escaped, and tables' cells and notes have their line feeds escaped too. Names are not refused, since stored workspaces may have such names.

**Test.** `test_the_commands_print_no_control_character_of_a_workspaces_name` in `tests/cluster/test_access_and_store_limits.py`.
