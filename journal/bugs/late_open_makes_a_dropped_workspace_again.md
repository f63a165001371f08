# A late `Open` makes a dropped workspace again

**Found by** the fourteenth check of the promises, by reading.

**How it showed.** A client gave up its first connection, opened its session on a second, and dropped the workspace. The first `Open` then arrived, and made an empty workspace of that name.

**Cause.** The count of a session's attempts, which silences an older connection, goes with its workspace.

**Fix.** A connection makes no workspace whose drop is newer than the connection. A client sends `Open` only to a leader that has answered on that connection, so the leader knows its age. A client that is still there connects again.

**Test.** The coordinator's `a_late_copy_of_a_sessions_first_open_does_not_make_its_dropped_workspace_again`.

**Cost.** A `connect` that overlaps the drop of its name, or the recovery of that drop, connects twice.
