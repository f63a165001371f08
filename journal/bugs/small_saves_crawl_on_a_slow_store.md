# Small saves crawl on a slow store

**How it showed.** In `flaky-stores` 990007841, one of 8,000 fresh seeds over all families at `6328182`, a run that saves every step or two had not
finished 120 s after the faults healed. Its saves of a few hundred bytes took 9 to 18 s each, and one was unconfirmed after 25 s. Nothing was lost.

**Cause.** A request to that store takes 0.6 s on average, and one in 25 takes up to 9 s more. The trace shows the leader making eight in turn after a save's
parts, where 0.2 made five: a listing, the history, its own fence, the manifest, the next fence, the new files, the manifests, and the deletion of older ones.
The last three came with [the inspection](backup_is_destroyed_when_put_back.md) and [that deletion](missing_part_passes_for_a_backup.md). Each
straggler among the eight holds the save up in full. The save of 25 s met three, of 5, 9 and 7 s, and two of those were listings and reads that could have overlapped.

**Fix.** There are six rounds now, and every check is still made. The history is written beside the parts. The new files are listed as soon as the manifest is
written, while the next fence is being read. If that fence is absent, it was absent all along, so the manifest already counted when they were listed. The manifests are
still listed after both answers, and so a backup that comes back meanwhile is still seen. On such stores, over 500 seeds, a save that had its workspace to itself
went from 6.0 to 5.1 s at the median, and from 6.6 to 6.2 s on average. That still left saves unconfirmed.

So the leader also makes a small read again each 2 s that it is late, three times at most, and takes the first answer (`late_reads`). That covers both fences and every
listing that a save waits for, if it should have no more than 1,000 names. Either answer shows the store at some time after the read was asked for, which is all
that the rules need. Writes and deletions are not repeated. The slower copy of a manifest could land after a later one had been proven, and
[pass for a backup's](missing_part_passes_for_a_backup.md), and a deletion would rest on [an older look](deletion_lands_in_a_backup.md).

**What did not end it.** [Giving each file a life](../the-lives-of-a-store.md#small-saves) took two rounds off a save, and made it safe to repeat a manifest or history. Then 2 of 6,000 fresh seeds of
`flaky-stores` failed (73003257 and 73003608), where 13 of 10,000 had. In both the save was queued behind several others, each of which waits for its slowest part. Only S3's driver sent a part again,
and the simulator did not.

The commit "Write a small save's late parts again" had the leader ask again after 2 s for the last few small shards, which then wrote their parts again. That test passed, but 4 of 15,000 seeds from 73000000 still failed
(73007675, 73008383, 73012599 and 73012745), which is the same rate. The next commit but one undid it. The seed that was traced allowed two chores at once, so each save's parts went in several rounds.

What follows is from before that. A save ended unconfirmed with no fault in 4 of 800 seeds of `flaky-stores` before, and in about 6 of 10,000 after. A save still waits in full for
its parts, its manifest, one deletion and, as a seventh round since those figures, [a mark](late_manifest_passes_for_a_backup.md). One that is queued is also charged with the time of those ahead of it, though they are acknowledged. Promise 5 has always
allowed that, since a store that needs 25 s for so small a workspace counts as silent. A step that needs a manifest [now has as long](step_gives_up_on_a_store_that_answers.md), unless one request takes 12 s, as in 520001616.

Starting a queued save's clock again at each acknowledgement was tried twice, and undone. The first try let a save wait for 31 s while its shard was frozen (31001127).
The second took the fresh start back as soon as any holder was found out of reach, and left 2 of 6,000 seeds with an unconfirmed save where there had been 6. But a small save
could then wait for 40 s and more, behind others on a store that promise 5 calls silent, and two seeds broke the bound. So a queued save is rightly charged, and only a faster save will do.

What is left is the writes. In the seeds that were traced, the 25 s went on the parts of the saves ahead, each of which waits for its slowest part, and on two or three writes of 5 to 9 s.
These were tried, on the same seeds of `flaky-stores` from 520000000. None ends the failures, and none was kept.

| What was tried | Failing seeds |
|---|---|
| Nothing | 13 of 10,000 |
| Files of history and marks are sent again, as late reads are | 16 of 15,000 |
| So are manifests | 12 of 15,000 |
| So are the deletions of older manifests | 7 of 15,000 |
| Queued saves share a checkpoint after 2 s, and not 10 s | 14 of 15,000 |
| Every request that takes 2 s is sent again, parts too | 2 of 15,000 |

To repeat history and marks seems safe, but gains next to nothing. To repeat a manifest is not: if the slower copy lands in a backup, [that loses its own](deletion_lands_in_a_backup.md).
The last row is roughly what S3's driver does already, and neither the simulator nor a folder does. It would give a folder that bug too. Nor can the answer leave sooner. Without the mark
[a late manifest](late_manifest_passes_for_a_backup.md) passes for a backup's, and the deletion, which already overlaps the last look at the fence, covers a mark that goes missing.

**What ended it.** Failures were too rare to compare designs by, so we looked at the time of every save that no fault touched. Of `flaky-stores` 73000000 to 73014999, 1,634 have the slowest store and the most stragglers, and about 4,300 such saves.
The slowest of those showed five causes, and each earlier try had removed only one.

1. A late part held up its save and all those behind it. A task now writes it again, by the logic that the leader uses (`protocol::hedging`), so a folder, a bucket and the simulator share it. Only saves whose pieces are 256 KiB at most do so.
2. Saves that shared a checkpoint each still listed the store, one after another. One that adds nothing now goes by a listing that was asked for after it was.
3. When the turn came of a save that shared a checkpoint, it had waited long, so it was moved on to a still later step and wrote again. That is why sharing sooner had gained nothing. It now keeps a cut that has been written.
4. Waiting 10 s before sharing left too little of 25 s for the save under way, the shared one and a manifest. It is now 2 s.
5. An index was the last write on the way that was never repeated. One of up to 10,000 parts now is.

| Changes | Mean (s) | 99th percentile (s) | Seeds with a save over 16 s | Over 20 s | Failed |
|---|---|---|---|---|---|
| None | 6.84 | 20.5 | 89 | 31 | 6 |
| 1 | 6.55 | 17.6 | 52 | 14 | 0 |
| 3 | 6.87 | 20.6 | 93 | 33 | 8 |
| 1 and 2 | 6.45 | 17.5 | 43 | 13 | 0 |
| 1 and 2, sharing at once | 6.05 | 15.3 | 16 | 3 | 0 |
| 1 to 3 | 6.48 | 17.6 | 45 | 13 | 0 |
| 1 to 3, sharing after 4 s | 6.31 | 16.6 | 27 | 3 | 0 |
| 1 to 4 | 6.13 | 15.1 | 15 | 2 | 0 |
| 1 to 3, sharing at once | 5.97 | 14.0 | 10 | 1 | 0 |

The third gains nothing by itself, and only shows once saves share sooner. Sharing at once was not chosen, since saves that are asked for in a row would then miss their steps even on a quick store.
Reads of parts are not repeated. The simulator would gain by that, but a real task would queue the repeat behind the straggler, or else add to an overload.

The times still have a tail, and a store can always be slow enough to count as silent. With all five, 6,000 fresh seeds of `flaky-stores` from 1512000000 passed, of which two or three would have failed before.
The fifth was not measured by itself. By the table's tail, about one seed of that family in 50,000 could still fail without it.

**Test.** In the coordinator's `tests/repairs/waits.rs`, `a_save_waits_for_five_rounds_of_requests_after_its_parts` and `a_save_does_not_wait_for_reads_that_straggle`.
They take the place of the pinned seed. In `tests/store_waits.rs`, `a_small_save_does_not_wait_for_one_write_that_straggles` passes now.
Beside it are `nor_for_an_index`, `saves_that_share_a_checkpoint_do_not_wait_for_a_later_one` and `a_save_that_adds_nothing_goes_by_a_check_that_was_made_after_it_was_asked_for`.
The worker's `a_small_save_does_not_wait_for_a_part_that_straggles` takes the place of the test that was expected to fail, which had no real task. The simulator no longer excuses this error.
`tests/interleavings.rs` has the calls of a save take effect and be answered in shuffled orders, with one of eight faults at each stage.

**Cost.** A save that fails may leave a file of history that no checkpoint needs yet. A slow store gets up to 16 more small reads at a time. Each task may add up to 16 small writes, beside those that S3's driver repeats.
