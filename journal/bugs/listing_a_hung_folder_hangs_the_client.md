# Listing a hung folder hung the client

**How it showed.** `sw.data.parquet` on a hung file system never returned, and Ctrl-C did nothing.

**Cause.** The listing and the footers were read on the caller's thread, outside the watchdog.

**Fix.** They are read under the watchdog, and the caller looks for signals while it waits.

**Test.** `test_listing_a_folder_that_hangs_ends_with_an_error_or_at_ctrl_c`, in `tests/cluster/test_awkward_files.py`.
