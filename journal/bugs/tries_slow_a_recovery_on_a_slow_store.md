# Tries slow a recovery on a store that is slow at every request

**How it showed.** In a test of a task's turns at the store, every request took 11 s, and two workspaces loaded a part each. The second had its part after 26 s, which is past a call's patience. It was 15 s before
[the fix for silent parts](three_workspaces_silent_parts_fail_a_fourth.md). With real processes and S3, its read raised `Unavailable` after 25 s. The load itself goes on, and nothing is lost.

**Cause.** Requests of over 4 s are all overdue, so a workspace tried its part before it passed another's read, and that takes as long as the read.

**A first fix.** Tries exist to save memory. So a read that fits in the task's allowance stands for its own try, while fewer than three workspaces are reading. It takes neither of the two places beyond the allowance,
and puts off nobody's try. None does so for a minute after the task has met silence, since in a folder each silent read leaves a thread behind.
With real processes, two or three workspaces were then all read after 15.2 s. A sixth beside five silent ones took 4.1 s, against 4.2, and the silent ones had their errors as soon as before.

**What that left.** A fourth workspace still tries first, and so does one whose part does not fit in the allowance, which is an eighth of the task's memory. The fourth has its part after 26 s, where it once took 23.
Until the first answer, a slow store looks like a silent part, and more reads at once would burden a store that is overloaded. Two other ways were built and not kept:

- The second workspace passed without a try, whatever the memory. Three workspaces were no faster, and on a store that answers only tries a read failed after 27 s, not 21.
- One slow answer showed that the store was slow, and workspaces then stopped waiting for their tries. The fourth took 22 s. But a silent part then began a read just before its try would have failed.
  In 6,000 random mixes of sound, slow and silent parts, 205 errors came after more than 25 s, against 19 before and 8 with the fix above.

**Fix.** A workspace that has waited 2 s [goes on by itself](../workspaces-apart-at-the-store.md), and no failure is shared. There are no tries any more.

**Test.** `any_number_of_workspaces_read_from_a_slow_store_within_a_calls_patience` in `crates/node/src/intake.rs`.
