# An unfinished drop takes a later copy

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** A drop met a lost store, and raised `OutcomeUnknown`. A backup was put back, and another workspace of that name was copied in. The next leader finished the drop, and the copy opened empty.

**Cause.** A copy set aside only the drops whose tombstones had counted.

**Fix.** It sets aside every drop of its name, and a tombstone that meets a copy does not count. [A copy's place in the order](../a-copys-place-in-the-order.md) has the rule.

**Test.** `test_a_drop_that_met_a_lost_store_spares_a_later_copy`, in `tests/cluster/test_copies_and_leaders.py`.
