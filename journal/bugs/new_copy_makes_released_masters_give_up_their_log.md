# A new copy makes released masters give up their log

**Found by** the test pass on the fixes to the store, at `bff728ca`. It came with [a copy's place in the order](../a-copys-place-in-the-order.md).

**How it showed.** This release's command copied a workspace to a store of `dd8ab6c7`'s masters. They restarted together before anybody had opened it, and every workspace lost its unsaved steps.

**Cause.** They know no marks, and took the copy's serial number for a sign that their log was old.

**Fix.** Once all masters are upgraded, their fences are in store format 8, a lone master's too. The command [refuses any other store](copy_opens_empty_beside_masters_of_an_earlier_release.md). At first it took a low number there, which a slow first manifest could hide.

**Test.** `test_nothing_is_copied_to_a_store_until_its_masters_are_upgraded`, in `tests/cluster/test_copies_and_leaders.py`.
