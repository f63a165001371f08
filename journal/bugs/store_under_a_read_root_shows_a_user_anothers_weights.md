# A store under a read root shows one user another's weights

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** Under TLS, a user who was denied a workspace got all its weights by `sw.init.from_file`. The path was taken from a listing, so it is not shown that he could find it alone. `SECURITY.md` warns against this arrangement.

**Cause.** The read roots in `crates/data/src/roots.rs` make no exception of the store, and nothing compares the two at the start.

**Fix.** No file in a folder that is named as a workspace's is read, after links have been followed. Comparing with the store's address was rejected: it would miss backups and a second mount, and resolving the address of a store that hangs would stop every read of data.

**Test.** `test_a_store_under_a_read_root_cannot_be_read_as_files` in `tests/cluster/test_access_and_store_limits.py`.
