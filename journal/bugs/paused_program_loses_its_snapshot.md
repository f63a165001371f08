# A paused program loses its snapshot

**Still open.** (other) A program that is paused for over two minutes during `session.export` can get `Unavailable` when it goes on. Call it again.

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** A program that was exporting 300 small variables was stopped for 125 s, with no other fault. It then raised "the snapshot is no longer pinned".

**Likely cause.** `Snapshots::expire_idle` (`crates/coordinator/src/snapshots/reads.rs`) drops a snapshot after `SNAPSHOT_IDLE`, 120 s, and `snapshot_gone` answers the next read with a plain `Unavailable`. `RemoteSession._with_snapshot` (`python/stepwise/_session/remote.py`) starts again only if the snapshot went with its connection.

**Test.** `a_client_that_pauses_for_minutes_in_a_read_is_not_told_of_an_outage` in `crates/coordinator/src/tests/parcels.rs`, whose clock is scripted.
