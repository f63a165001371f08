# Small saves crawl on a slow store

**How it showed.** In `flaky-stores` 990007841, one of 8,000 fresh seeds over all families at `6328182`, a run that saves every step or two had not
finished 120 s after the faults healed. Its saves of a few hundred bytes took 9 to 18 s each, and one was unconfirmed after 25 s. Nothing was lost.

**Cause.** A request to that store takes 0.6 s on average, and one in 25 takes up to 9 s more. The trace shows the leader making eight in turn after a save's
parts, where 0.2 made five: a listing, the history, its own fence, the manifest, the next fence, the new files, the manifests, and the deletion of older ones.
The last three came with [the inspection](bug-backup_is_destroyed_when_put_back.md) and [that deletion](bug-missing_part_passes_for_a_backup.md). Each
straggler among the eight holds the save up in full. The save of 25 s met three, of 5, 9 and 7 s, and two of those were listings and reads that could have overlapped.

**Still open.** In part. There are six rounds now, and every check is still made. The history is written beside the parts. The new files are listed as soon as the manifest is
written, while the next fence is being read. If that fence is absent, it was absent all along, so the manifest already counted when they were listed. The manifests are
still listed after both answers, and so a backup that comes back meanwhile is still seen. On such stores, over 500 seeds, a save that had its workspace to itself
went from 6.0 to 5.1 s at the median, and from 6.6 to 6.2 s on average. The seed's runs now finish, though any change of timing could do that, and it still has saves that end unconfirmed.

A save still waits for each of the six, and a small one is unconfirmed if they add up to 25 s. S3's driver sends a straggler again after 2 s, but a folder's does not,
nor the simulator's. The fix left to try is for the leader to repeat a small read or listing that is late.

**Test.** In the coordinator's `tests/repairs.rs`, `a_save_waits_for_six_rounds_of_requests_after_its_parts` passes, and
`a_save_does_not_wait_for_one_read_that_straggles` is expected to fail. They take the place of the pinned seed.

**Cost.** A save that fails may leave a file of history that no checkpoint needs yet.
