# The lives of a store

Two bugs could lose a save, and neither could be narrowed any further: [a deletion that lands in a backup](bugs/deletion_lands_in_a_backup.md), and
[a write that lands in another cluster's bucket](bugs/write_lands_in_a_bucket_that_has_just_been_replaced.md). Both have one root. S3 is atomic for one name only, and the
same name could mean a file in two places: in a store and its backup, or in two stores that ran the same program.

## The decision

Every file's name carries a random *life*, and `identity` says which life counts. A backup is put back by a command, which checks it, copies it into a new life, and
changes `identity` last. Within one life a store never goes back, so the leader that finds a fence or a manifest missing has nothing to mend, and leaves the store alone.

| Where the life goes | Why not, or why |
|---|---|
| A folder above everything | The plainest. But every path that operators, scripts and bucket policies know would move, and stores of earlier releases would need a second layout |
| In the workspace's folder and the serial numbers | Putting back must rename everything, and would then have to rewrite every manifest |
| **In the last segment, added by the driver** | Folders, order and endings stay. Manifests, the log and the coordinator know only paths, so a copy is byte for byte. An earlier release's store is the life with no name |

The cost is that a listing also passes over earlier lives until `stepwise store clean`. `put-back` never deletes, since the old life may hold the only copy of later saves.

The masters follow any life of their store that they have never used, with one record, and the leader then hands over. A coordinator keeps one life for good. The first
version let the driver read the life from the ledger, and a deletion that was waiting for the log would then have gone to the new life.

## What went

- The bin through which a folder's deletions passed, the condition on a deletion, the sweep's looks, and the order in which manifests were deleted.
- The `.whole` mark of every manifest, with its retries, and the rules for release 0.2's leftovers. They told a late manifest from a backup's. Now only the command writes a mark,
  `.backup`, so no late write can bring one back. The leader deletes it before it acknowledges the first save, so a store that refuses deletions cannot finish a repair.
  Acknowledging anyway was weighed: a part that then went missing for a while would have cost the save.

The repair from the shards, the fallback on the backup's checkpoint, lineages and memos all stay.

## A bucket that stands in for a moment

Its answer "there is no such file" could be believed, if the proof of identity that followed reached the real store. A listing that goes on past its prefix until it shows a file of
ours would prove absence in one request, but a long run of another life's files defeats it. Instead an answer that shows nothing of ours is asked for again after the proof. One spell
of another bucket cannot cover both answers and not the proof. Two spells in just that rhythm still could. It costs one request for each absence, as at the next fence.

## A dropped workspace under its namesake

The turnover judge, run with only the faults that put backups back, found names that could not be opened. A workspace was dropped and made again after the backup. The backup brought the old
one's files back, the new one's manifest took the place of its own, and nothing deleted them. Once the new one had been dropped too and its tombstone compacted, they passed for a workspace
without a manifest. A drop now also deletes the files of older namesakes. Until then they only take room.

## What is left

- **A copy by hand** can be spoilt by requests until the leader notices, within 5 s. Each manifest first looks for the one before it, and if one lands all the same, the log keeps
  the name of the missing one. If a second copy of the newest manifest lands in such a copy, it looks well, and the missing parts are mended as damage at the next manifest or save.
- **The refusal has a price.** The cluster used to mend a copy by hand unasked. Now, until the command has run, the shards are the only copy of what that lacks, and losing one loses it.
- **A store that an earlier release began** keeps its bare names, since it must open with no step. They are now [a read-only layer under a life](bugs/buckets_of_an_earlier_release_can_harm_each_other.md).

## Small saves

A save waited for seven rounds after its parts. The mark and the deletion are gone from that path, which leaves five. A late manifest is now only a leftover, so a small
manifest or file of history is sent again after 2 s, as reads were. That is [not yet the whole fix](bugs/small_saves_crawl_on_a_slow_store.md).

## Seeds

Of 50,000 fresh seeds from 72000000, `backups` and `stores` in turn, these failed at the first version of this design.

- **`backups` 72003734.** A machine was frozen beyond its grace, and its shard was given up for the backup's checkpoint. 40 ms later a second backup came back, from before the workspace
  was made. Its variables then give `CheckpointError`, as `docs/promises.md` says, but the check of progress allows that only where no shard is lost. The fault was wrong: it is meant to cost only time, and took the only copy of a shard that had been given up. It now spares such parts, as it did first values, and the check is as it was.
- **`backups` 72030598.** A deletion that was on its way spoilt a copy by hand. The simulated operator backed that copy up, and later put it back with `--incomplete`, which fell back past an
  acknowledged save and said so. Without the flag the command refuses such a backup. The simulator of `1ba85748` left out just such deletions. At first it was changed to take no backup of any copy by hand, which went too far. It now takes one unless a file of the copy has gone.
- **`uploads` 74002615.** Every machine was off for 41 s, and an upload was rightly refused. The check of causes knew that case only for compiles, and now knows it for uploads, on the same terms.

## Programs that the rule made invalid

These put a backup into place by hand, and expected the cluster to mend it. `tests/cluster/test_backups.py` shows the refusal, and that nothing is lost once the command has run.

| The case | With the command |
|---|---|
| A first value is not written again | `a_first_value_that_went_with_the_store_is_saved_from_the_shards`, `test_a_backup_that_is_copied_into_place_is_untouched_and_nothing_is_lost` |
| A repair after a backup is dropped | `a_repair_that_fails_is_tried_again`, `a_repair_outlasts_a_leader_that_wrote_a_manifest_before_any_audit` |
| A repair hides a saved model behind an empty checkpoint | `a_checkpoint_that_is_whole_is_not_repaired` |
| A restore gives up the shards for parts that are gone | `a_restore_of_a_checkpoint_that_went_with_the_store_is_refused`, and the same Python test |

All four pass if the command follows the copy by 7 s. If it is never run, two end in a refusal with nothing lost. The other two go on to kill a shard or the whole cluster, and so lose what the copy had erased.

The tests of marks, bins and the order of deletions went with them. The simulator no longer leaves out any deletion, and its `backups` family also copies backups over the store by hand.

## A second look

It was tried as an operator would, by someone who had not written it, on folders and on SeaweedFS: backups under training, put back twice, under running and stopped clusters, with and without the log, with names, forks and exports.
Those held. These did not, and each has a test in `tests/cluster/test_backups.py` or `tests/tombstones.rs`.

| What went wrong | Now |
|---|---|
| A `put-back` into an empty store was cut short. Masters with no log took the fences for a store that had lost its identity, and adopted half a copy. The command then refused it as another store | `identity` says `unfinished` from the start, and fences are copied last |
| A store put back onto itself dropped the saves and names that were acknowledged during the copy | After the copy `identity` says `unfinished`, which stops acknowledgements, and the rest is copied. Holding it for the whole copy was simpler, but stops saves for hours in a large store |
| A backup of an earlier life was copied over the store, and `clean` then deleted the real life | Each life lists those that it replaced, and `clean` takes no other that has a fence |
| A store with two lives that lost its identity chose the one with the highest fence, which can be the replaced one | It is refused, and names both |
| `copy` into a store with a range tombstone told the operator to delete that. A later range tombstone made a copy that nobody had opened count as dropped | The copy takes the tombstone's serial number, and compactions spare what the audit has seen. A higher number would make a log that starts from disks seem old |
| The commands wrote files that any account could read | They use the nodes' umask, and refuse another account's store |

**The limits.** A copy by hand can be spoilt only by work that was under way, since each manifest looks back first. No S3 request can prevent that, and the copy is never used unchecked. Masters with no log have nothing to compare a copy with. Both are true limits.
The bare names of older stores are not: that is the old bug, and is listed as open.

**The fault tests** were read against `1ba85748`. The simulator's checks have only gained cases and new ones, and its store no longer leaves out any deletion. The `backups` test has a third more seeds for a fourth list of faults, so each old list has as many as before.
The judges put backups back by the command, and one scenario also expects the refusal. Every coordinator test that went was of marks, bins or the order of deletions, or has its case in `copied_over.rs`.
`scripts/remove-rules` still notices all 32 removals, each within 1,200 seeds.
One protection went with the tests: a folder that was swapped for a backup was spared a deletion under way, and was then like a bucket. It [has come back](bugs/deletions_go_on_in_a_backup_that_is_moved_into_place.md) in a smaller form.

**Nothing is silent after a copy by hand,** as long as the masters have their log. We suspected that a machine which was away beyond its grace would be given up meanwhile, though it had the only copy. It is not, since the record of the
regression also marks every workspace as unassessed. Tests now show that, and that a loop warns and then raises, and that a shard which is lost meanwhile gives an error and then a reported loss.
