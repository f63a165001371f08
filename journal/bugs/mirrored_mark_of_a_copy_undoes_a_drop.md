# A mirrored mark of a copy undoes a drop

**Found by** the test pass on the core and the operator's tools, at `4fbad071`. It came after `dd8ab6c7`.

**How it showed.** A mirror that deletes nothing saw a copy before anybody had opened it. The workspace was dropped, and a range tombstone took the place of its own. Recovered from the mirror with no log, it was back.

**Cause.** No range tombstone dropped a manifest that had a `.copying` mark, since a leader might never have seen it.

**Fix.** The command now makes sure that every later leader sees it, so the exception holds only within the copy's own term. [A copy's place in the order](../a-copys-place-in-the-order.md) has the rule.

**Tests.** `test_a_mirror_that_saw_a_copy_unopened_does_not_undo_its_drop`, in `tests/cluster/test_copies_and_leaders.py`. `test_a_copy_outlasts_a_range_tombstone_of_a_leader_that_began_while_it_was_written` guards what the exception was for.
