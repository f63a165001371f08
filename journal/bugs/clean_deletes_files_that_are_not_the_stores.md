# Cleaning deletes files that are not the store's

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** Another team's store and notes under `workspaces/` were deleted.

**Cause.** Everything went that lacked the present life.

**Fix.** A file goes only on [evidence](../evidence-in-the-store.md) that it is dead: its life is listed as replaced, or its command has been fenced out. A name with no life must also have the form of a store's file.

**Test.** `test_cleaning_spares_what_is_not_the_stores`, in `tests/cluster/test_store_evidence.py`, and `Clean`, in `tests/cluster/test_late_requests.py`.

**Cost.** Files of another store that were copied in by hand stay.
