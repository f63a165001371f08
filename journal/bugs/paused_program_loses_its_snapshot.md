# A paused program loses its snapshot

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** A program that was exporting 300 small variables was stopped for 125 s, with no other fault. It then raised "the snapshot is no longer pinned".

**Cause.** `Snapshots::expire_idle` (`crates/coordinator/src/snapshots/reads.rs`) drops a snapshot after `SNAPSHOT_IDLE`, 120 s, and `snapshot_gone` answers the next read with a plain `Unavailable`. `RemoteSession._with_snapshot` (`python/stepwise/_session/remote.py`) starts again only if the snapshot went with its connection.

**Fix.** The client starts again on that answer too, whatever took the snapshot. Each time is a setback, so the tenth ends the call. The answer is unchanged, so this works under an older leader.

**Test.** The client's `a_read_whose_snapshot_the_leader_has_let_go_starts_again_but_not_for_ever`, and the coordinator's `a_client_that_pauses_for_minutes_in_a_read_is_told_to_start_again`.

**Cost.** None.
