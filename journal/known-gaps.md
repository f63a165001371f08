# Reading the known gaps as a sceptic

Each line of [the known gaps](../docs/promises.md#known-gaps) was asked whether it could lose a save or mislead a client. Three things could, beside those in [the lineage of a fence](lineage-of-a-fence.md).
They were found by reading, and each now has a scripted test.

**A session could pass to a namesake of its workspace.** A returning session was refused only if it had seen a higher step number than the workspace had reached. If its workspace had been dropped,
and another of that name had run as many steps, it went on there in silence. A drop that it sent again after an election would have dropped the new one. A session now remembers its workspace's
folder. Looking it up among the workspace's sessions would have needed no new field, but that table is lost with the log.

**A session could miss a loss.** A recovery's generation comes from its token, which a backup can give out twice. A session that had acknowledged the first recovery then seemed to know of the second. It now
remembers the cluster's identity too, and no session of an earlier cluster can have heard of this one's recovery. It is refused, since its step numbers have been used again as well.

**A long step could be restarted for ever.** A step fails after 24 s of faults, but an attempt that had run for 12 s reset that clock. So a step of a minute, with a fault every 20 s, neither ended nor failed.
It now fails at the tenth such fault. The ten is a guess. A limit on the total time would have failed a step of an hour at its first fault.

The rest cannot, and the page now says why.

| Gap | Why it misleads nobody |
|---|---|
| A loss is told twice | An acknowledgement is in the log before any later step, and in every later manifest. So it is forgotten only with all that followed it |
| A forgotten drain or move | The inventory finds the shard missing, and that is an ordinary loss |
| Calls that wait for the store | A change that has been recorded ends as [a maybe](saying-maybe.md), and one that has not as a no |
| Two sessions of one run | Keys belong to the run, so each commits once |
| A revocation that is forgotten | It takes the loss of every copy: the store's, the log's and each agent's. Such a cluster cannot be told from one that never had it, so the page says to revoke again |

One wrong guess: agents' memos looked as if they kept every drop. Only those that have arrived when the leader claims its token do. A later one is not applied, because by then someone may have saved in that workspace.
