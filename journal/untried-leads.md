# Untried leads

A test pass saw each of these once or twice, or only read it in the code. None has a test. [Earlier leads have been settled](settled-leads.md).

| Area | Seen | Only read |
|---|---|---|
| Drops | Four dropped workspaces came back when the log was lost twice in 0.3 s after a put-back. A damaged lone tombstone passes `store check`, and a put-back after the loss of the log and the agents undoes its drop | A name may be refused while its tombstone is above the log's serial number, after a put-back |
| Copies | A workspace that a put-back erased cannot be copied in once the cluster has started. `copy` ignores the limit on workspaces. It twice exited with 1 though the job had opened the copy. One that is killed just after its manifest is refused when run again. Beside a leader of `dd8ab6c7` with a slow first manifest, the job opened empty and its saves failed | A stale `.copying` mark may make `check` leave out a later namesake's files. The `put-back` of `dd8ab6c7` may drop a new copy's mark |
| Put-backs | The cluster was not whole 60 s after put-backs and full stops. A `write` that is under way fails after 12 s, though the store is back. `clean` refuses after a late write to an old life. Exports are refused while masters run on a replaced life | A put-back during a full save's rewriting of history may be slow to be mended |
| Checkpoints | To restore one with damage that no scrub has found gives up the live shards. `restore(c, shards=)` changes what a later plain `restore(c)` gives, unlike in `sw.serial()` | An export whose workspace is dropped meanwhile calls a part damaged. On a slow store, a full save's rewriting of history holds up steps |
| Reruns | Needless `StepsLost`: if a file arrives between a crash and its rerun, if the crash comes just as `fit` begins, or if one run name serves every night and an earlier night is restored. A delayed loop of an unnamed run that is killed before its drain leaves its gradients pending | `grow` under a loss returns for any factor that divides the growth so far. A resent `reshard` may run again once a later call has passed it |
| Tables | A changed bare `x % [500, n]` passes the record of hashes, as does the `n` of `(x * k // n) & 511`. State that was made after a growth keeps its shape when an earlier checkpoint is restored. A night that leaves a table by key frozen hands on no optimizer state. Three sessions that compile one warm variable at once each claim a copy's room. A file that is published again with the same bytes between two first compiles is refused | |
| PyTorch | A module cannot be loaded again after a forward pass has rebound a buffer. `sw.torch.load` takes a plain variable of the same name for its weight | `sw.evaluate` beside training may refuse a loader with more batches than its length |
| Files | Seven of 79 random datasets failed a check of order. The three that were looked at had a window smaller than a batch. `session.export` and `stepwise convert` give poor errors for a bucket | |
| Calls | A step got `OutcomeUnknown` with no fault, when its twin got `GraphError`. A warm start with no `TMPDIR` failed with another workspace's error. An interrupt at the start of a loop left tqdm's lock held | A long read across two failovers may fail |
| Drains and masters | A repair beside a link of 1 Mbit/s left two shards on one copy for over 70 s. `--ready-file` was there just after another shard's only holder had frozen | On tight tasks a hot shard may be cut and never moved. The slack for a step that has run may be missing under a new leader. A holder may come back after a recovery has shrunk its shard's size. Another cluster's master may pass as a newcomer if it is in the command's list. Beside many machines, one user can take all the connections that are left |
