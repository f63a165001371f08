# Parts that are silent only in their middles can fail another workspace's recovery

**How it showed.** In a test of [the fix for silent parts](three_workspaces_silent_parts_fail_a_fourth.md), the store gave the first and last bytes of three workspaces' parts, and nothing else of them.
A fourth workspace's reads on that task failed with theirs. Nothing is lost.
In random mixes two such workspaces were enough, once they asked again after their failures, but one never was. With slow parts among them too, a read's own error took up to 34 s.

**Cause.** Their tries are answered, so they take both places beyond the task's allowance. When such a read falls silent, the task can no longer trust any try, and fails those that have had no turn for 10 s.
Otherwise a store that answered only small requests would be found out by one workspace after another, too late.

**Earlier.** A try could read its whole part and throw it away. But reads are also overdue on a store that is merely overloaded, and every waiting workspace would then add a whole part to that load. So it was not built.
Large writes have no tries either, so three workspaces whose writes are silent can still fail a fourth's. No user can make a part silent.

**Fix.** A workspace that has waited 2 s [goes on by itself](../workspaces-apart-at-the-store.md), and no failure is shared. There are no tries any more.

**Test.** `test_parts_that_are_silent_in_their_middles_hold_up_no_other_workspaces` and `test_silent_writes_do_not_fail_another_workspaces_save`, in `tests/cluster/test_silent_parts.py`.
