# Tries slow a recovery on a store that is slow at every request

**How it showed.** In a test of a task's turns at the store, every request took 11 s, and two workspaces loaded a part each. The second had its part after 26 s, which is past a call's patience. It was 15 s before
[the fix for silent parts](three_workspaces_silent_parts_fail_a_fourth.md). With real processes and S3, its read raised `Unavailable` after 25 s. The load itself goes on, and nothing is lost.

**Cause.** Requests of over 4 s are all overdue, so a workspace tried its part before it passed another's read, and that takes as long as the read.

**Fix.** Tries exist to save memory. So a read that fits in the task's allowance stands for its own try, while fewer than three workspaces are reading. It takes neither of the two places beyond the allowance,
and puts off nobody's try. None does so for a minute after the task has met silence, since in a folder each silent read leaves a thread behind.
With real processes, two or three workspaces were then all read after 15.2 s. A sixth beside five silent ones took 4.1 s, against 4.2, and the silent ones had their errors as soon as before.

**Still open.** A fourth workspace still tries first, and so does one whose part does not fit in the allowance, which is an eighth of the task's memory. The fourth has its part after 26 s, where it once took 23.
Until the first answer, a slow store looks like a silent part, and more reads at once would burden a store that is overloaded. Two other ways were built and not kept:

- The second workspace passed without a try, whatever the memory. Three workspaces were no faster, and on a store that answers only tries a read failed after 27 s, not 21.
- One slow answer showed that the store was slow, and workspaces then stopped waiting for their tries. The fourth took 22 s. But a silent part then began a read just before its try would have failed.
  In 6,000 random mixes of sound, slow and silent parts, 205 errors came after more than 25 s, against 19 before and 8 with the fix above.

**Test.** `four_workspaces_read_from_a_slow_store_within_a_calls_patience`, in `crates/node/src/intake.rs`, is expected to fail. `two_workspaces_read_from_a_slow_store_within_a_calls_patience` shows the fix. Three more guard it:
`silent_reads_that_were_not_tried_keep_no_other_out_and_are_not_repeated`, `a_read_that_was_not_tried_spares_its_workspace_from_anothers_failure` and `the_room_grows_again_after_one_overdue_read`.

**Cost.** A task may have five overdue reads under way where it had three, within the same bound on memory. Beside parts that are [silent in their middles](parts_silent_in_their_middles_fail_another_workspace.md),
sound workspaces failed less often in such mixes, 1,130 times against 1,606, but in 11 mixes one failed or was late that had not been.
Likewise long loads beside slow and silent parts were late less often, but in 26 of 6,000 mixes one took over 25 s that had not.
