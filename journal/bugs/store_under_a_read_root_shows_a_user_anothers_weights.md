# A store under a read root shows one user another's weights

**Still open.** (other) Nothing refuses a store that lies under a read root, and any user who knows a part's path can then read another's saved weights. Keep the store outside every read root.

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** Under TLS, a user who was denied a workspace got all its weights by `sw.init.from_file`. The path was taken from a listing, so it is not shown that he could find it alone. `SECURITY.md` warns against this arrangement.

**Likely cause.** The read roots in `crates/data/src/roots.rs` make no exception of the store, and nothing compares the two at the start.

**Test.** `test_a_store_under_a_read_root_cannot_be_read_as_files` in `tests/open_bugs/test_open_access.py`.
