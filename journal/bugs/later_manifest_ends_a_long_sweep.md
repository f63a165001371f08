# A later manifest ended a long sweep

**How it showed.** A scripted deletion of 2,000 old parts was still on its way when the next manifest was written, and gave up. Training writes one every 10 s, and a terabyte's workspace is swept only every few
minutes, so in S3 its garbage could grow faster than it went.

**Cause.** A deletion [stops if the manifest that it relies on has gone](deletion_lands_in_a_backup.md), and a later manifest removes that just as a backup does. The store's driver cannot tell the two apart.

**Fix.** The leader deletes 256 files at a time, and before each lot looks for whichever manifest it has proven last. A lot that a later manifest overtakes is tried again.

**Test.** `a_long_sweep_goes_on_after_a_later_manifest_and_stops_at_a_backup`, in the coordinator's `tests/repairs`.

**Cost.** A folder too now has its manifests listed once for each 256 files that are deleted.
