# A reshard fails a read of another variable

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** While one session read a variable of 384 MB, another ran a step on a small one and resharded that. The read raised "the snapshot is no longer pinned".

**Cause.** `Snapshots::redirect_reads` in `crates/coordinator/src/snapshots/reads.rs` removes every snapshot whose `Cut` has an older version of the resharded variable. A cut lists all the workspace's variables, even when the snapshot is `Pinned::Rows` of others.

**Fix.** A snapshot of listed rows outlasts the reshard of any other variable.

**Test.** `test_a_read_outlasts_the_reshard_of_another_variable` in `tests/cluster/test_passing_conditions.py`. It also checks that the read does not begin again.

**Cost.** None.
