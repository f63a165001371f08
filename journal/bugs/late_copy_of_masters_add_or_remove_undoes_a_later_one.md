# A late copy of `masters add` or `remove` undoes a later one

**Found by** following a lead of [the fourteenth check](../promise-check-14.md).

**How it showed.** A relay kept the bytes of a `masters remove`, and delivered them after the same address had been added again. The master was removed. A late `add` brought back one that had been removed.

**Cause.** The requests named only the address.

**Fix.** The command names the membership that it has seen, and the leader refuses it if that has changed. A command that is still running looks again and repeats.

**Test.** `test_a_late_copy_of_a_change_undoes_no_later_one` in `tests/cluster/test_changes_of_masters.py`.

**Cost.** A new request in protocol 13. A command or a leader of `dd8ab6c7` uses the old ones, with no guard.
