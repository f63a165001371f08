# A saved workspace was too large to recover

**How it showed.** With `--checkpoints-kept 100`, masters that had lost their log could not recover a model of 12 MB. Each leader failed to write a
record of over 1 GiB, and no workspace was served.

**Cause.** A recovered workspace entered the log as one record. Its checkpoints share layers and declarations, but serde wrote each out again at every
use, there and in Raft's snapshots. Nothing limited a manifest either, though one of over 1 GiB cannot be read, and recovery tried such a read for
ever.

**Fix.** `ledger::fragments` splits a workspace into an outline and small fragments, with each layer and declaration once. Snapshots have that form,
and recovery sends it in records of about 1 MiB. Followers now share a declaration among their checkpoints too. A save is refused if its manifest
would pass an estimated 512 MiB, unless it makes the manifest no larger. `Store::create` writes nothing that could not be read back. A file that is
too large marks only its own workspace as damaged, until the next election. So does one whose reads keep failing while the store gives the leader's
fence after each (`durability/failed_reads`).

**Test.** The coordinator's `tests/large_workspaces.rs`, in which the checkpoint is loaded from the store after each case, and
`a_record_that_could_not_be_read_back_is_not_written`. Without the fix, 3 MB of first values took 35 MB in a record and in a snapshot.

**Cost.** The log's records and snapshots have another form. Each save goes through the kept parts once more. A workspace cannot keep more than about
two million parts, which is over twice the job that is ten times Larkspur's.
