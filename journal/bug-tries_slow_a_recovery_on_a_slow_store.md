# Tries slow a recovery on a store that is slow at every request

**How it showed.** In a test of a task's turns at the store, every request took 11 s, and two workspaces loaded a part each. The second had its part after 26 s, which is past a call's patience. It was 15 s before
[the fix for silent parts](bug-three_workspaces_silent_parts_fail_a_fourth.md). With two parts each and 8 s a request it is 28 s, and was 20. The load itself goes on, and nothing is lost.

**Cause.** Requests of over 4 s are all overdue, so a workspace tries its part before it passes another's read, and that takes as long as the read.

**Still open.** Until the first answer, a slow store looks like a silent part, and there is memory for only two reads to pass. Letting the second workspace pass without a try was tried. Two workspaces were then as fast as before,
but three were not, and on a store that answers only tries a read failed after 27 s, not 21, which is too late for its call. So that was not kept.

**Test.** `two_workspaces_read_from_a_slow_store_within_a_calls_patience`, in `crates/node/src/intake.rs`, is expected to fail.
