# A save was acknowledged without its parts

**How it showed.** The store was put back after a save had listed its parts, and before its manifest was written. `save()` returned, and a new cluster
could not load the checkpoint.

**Cause.** Nothing tied the manifest to the store that had been listed. The backup had the manifest before it, so no gap showed either.

**Fix.** The answer to a save waits for the inspection of its manifest. That lists the files that are new since the last proven manifest, and then the
manifests. If any is missing, the save raises `SaveUnfinished` and the leader repairs the checkpoint.

**Test.** In the coordinator's `tests/repairs/going_back.rs`: `a_save_is_not_acknowledged_if_the_store_goes_back_between_its_listing_and_its_manifest`. The
simulator's `backups` family shows it too.

**Cost.** A save takes two more round trips to the store, which list only what it wrote.
