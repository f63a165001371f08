# A scrub of a small workspace makes no headway

**Found by** the simulator: `names` 1760025466, at `c06b35c6` and `dd8ab6c7`.

**How it showed.** After every fault had healed, a scrub failed for making no headway.

**Cause.** That seed's store takes 0.3 s a request, and now and then seconds. Its many checkpoints have many tiny parts, which a scrub reads four at a time. The leader judged the size of the work by the variables alone,
which were under a megabyte, and so counted no file as progress. The seed's course has changed since, and the same scrub took 16.7 s of its 25 when it was traced. The failing run itself was not traced.

**Fix.** [Each file that is read back begins a scrub's wait afresh](../headway-at-the-store.md).

**Test.** `a_small_workspaces_scrub_lasts_for_as_long_as_its_files_come`, in the coordinator's `tests/store_waits.rs`.
