# A damaged tombstone fails every later backup

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** A tombstone was cut short. `store check` then failed for the store and each later backup, until 128 more drops. So it did for a range tombstone.

**Cause.** The check counted either as a flaw, and nothing wrote them again.

**Fix.** A tombstone that is alone works by its name, so its contents are no flaw. A leader that starts and finds the range tombstone damaged writes a new one, once it knows which folders lack their manifests.

**Tests.** `test_a_tombstone_that_is_alone_needs_nothing_but_its_name`, in `tests/cluster/test_store_evidence.py`, and `test_a_damaged_range_tombstone_is_replaced`, in `tests/cluster/test_damaged_records.py`.
