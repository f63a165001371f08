# An export takes its own retry for a rival

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** One slow or lost answer failed a whole export to a bucket.

**Cause.** A second try found the first's file, and any file that was there counted as another export's.

**Fix.** A name is [written once](../names-that-are-written-once.md), and to find one's own bytes there is success (`Store::write_once`).

**Test.** The scenarios `Export` and `Delta`, in `tests/cluster/test_late_requests.py`.

**Cost.** Such a file is read back once.
