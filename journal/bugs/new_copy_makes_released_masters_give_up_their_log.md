# A new copy makes released masters give up their log

**Found by** the test pass on the fixes to the store, at `bff728ca`. It came with [a copy's place in the order](../a-copys-place-in-the-order.md).

**How it showed.** This release's command copied a workspace to a store of `dd8ab6c7`'s masters. They restarted together before anybody had opened it, and every workspace lost its unsaved steps.

**Cause.** They know no marks, and took the copy's serial number for a sign that their log was old.

**Fix.** Once all masters are upgraded, their fences are in store format 8, a lone master's too. The command takes the term's last number only under such a fence, and otherwise the number that it took before.

**Cost.** Until the first change of leader after an upgrade, a copy can still [lose to a slow first manifest](copy_opens_empty_behind_a_slow_first_manifest.md).

**Test.** `test_a_copy_is_not_ahead_of_the_log_of_an_earlier_release`, in `tests/cluster/test_copies_and_leaders.py`.
