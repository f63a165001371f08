# A late part outlives its dropped workspace

**How it showed.** In [the tenth check](../promise-check-10.md), a relay held the first write of each of a save's four parts. They were written again, the save was acknowledged, and the workspace was dropped.
Its folder was emptied. The held writes landed 6 s later, and the four files were still there after two minutes and a change of leader. `drop_workspace` says that it removes the checkpoints.
Nothing is lost, and the workspace does not come back. But rows that a user meant to delete stay in the store.

**Cause.** A late copy of a part is left to its workspace's next sweep. A dropped workspace has just one, after which `Change::FilesDeleted` makes the leader forget its folder.
By the code, this is older than [a task's repeats](small_saves_crawl_on_a_slow_store.md), since S3's driver already sent a slow write again.

**Fix.** No wait bounds a late write, so the leader never stops looking. Its survey of the store's folders now repeats while it remembers any drop: after 30 s, and then after as long as has passed since the last drop, up to an hour.
If a dropped folder has files, the next listing of the manifests judges them, and the drop is simply made again: the same tombstone under the same serial number, and then the same sweep. So there is no new way to delete, and nothing new in the log.

| What might also be in such a folder | Why it stays |
|---|---|
| A workspace that was brought back and saved in | It has a file that is newer than the tombstone, or a manifest that is |
| One that `stepwise store copy` is bringing back, after its tombstone has been compacted | Its manifest comes last, so its files would have looked just like leftovers. The command now writes an empty `.copying` mark first, and the manifests are listed after the files |
| A later namesake, or parts under a lease | The drop's own sweep spares those |

A second sweep after a fixed time was rejected, since it only moves the race. Deleting without the tombstone's write was too: that write is what shows that the leader still holds the store.

**Limits.** The log and the agents remember 512 drops. If true leftovers have just been found when a copy of that very workspace begins, the tombstone comes back, and the command refuses the name when it next looks.

**Test.** `a_part_that_lands_after_its_workspace_was_dropped_is_deleted`, in the coordinator's `tests/checkpoints.rs`, and the last two of its `tests/tombstones.rs`.
