# Three workspaces' silent parts fail a fourth's recovery

**How it showed.** Five workspaces had shards on a task that was killed. The parts of four did not answer, while the rest of the store did. The fifth's reads ended with `Unavailable` after
17 to 23 s, each time, until those parts answered again. Nothing was lost.

**Cause.** [Only three workspaces](bug-two_users_silent_files_hold_up_a_third.md) may have reads under way once those are overdue, since each takes a part's memory. The task then takes
the whole store for silent, and fails those that have had no turn for 10 s.

**Still open.** Letting every workspace try would take the task past its memory, and letting them try in turn would tell them of a silent store too late. A fix needs a request that tries a
part without reading it, as [warm starts have for their files](bug-warm_starts_from_silent_files_fail_in_turn.md).
That was weighed and not built. Opening a part does not show that its bytes will come, so both kinds of store would need reads of ranges. In a folder, each silent try would also
leave a thread behind, and at 128 of those the task fails every workspace's reads. No user can make a part silent.

**Test.** `three_workspaces_whose_parts_are_silent_do_not_fail_a_fourth`, in `crates/node/src/intake.rs`, is expected to fail.
