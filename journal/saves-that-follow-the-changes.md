# Saves that follow the changes, and not the model

Four costs of a save grew with the model or with the number of tasks. This overtakes the 1/128 rule and the manifests of [checkpoints as layers](checkpoints-as-layers.md).
All times here are rough: they come from 8 cores of a box whose other cores and disk were busy.

## One budget for a machine

A task saved at no less than 12 MB/s, and gave way to no less than 24. On 150 machines, 192 tasks with 7.75 MB each so offered 2.3 GB/s to a store that took 0.57, and training fell to 264 steps a minute.
Both floors now belong to the machine. By calculation those 25 machines offer 0.3 GB/s. That run has not been repeated.

| Way to divide it | Verdict |
|---|---|
| A token bucket in the agent | A message for each slice, through the process that steps wait for |
| By the machine's number of tasks | A lone small shard among 32 tasks would take 8 s over 3 MB |
| **The leader puts each shard's share of its machine's bytes in the order** | No new message, and a lone shard has the whole budget. Two workspaces that save at once have a budget each |

A profile of two saves of the main job, 3.2 GB in all, had 1.2 core-seconds in the store's threads, of which hashing was 0.08, and 2.6 in `Snapshot::keep`. So the processor time of a save is mostly the
keeping of old rows, and the path of the bytes was left as it is.

## Compaction

The floor of 1/128 was there to bound a checkpoint's layers. Without it, a table of which one part in 100,000 changes would have 100,000 layers.

| Option | Verdict |
|---|---|
| A fixed number of bytes as the floor | 4 MB gives a shard of 15 GB nearly 4,000 layers |
| Each shard merges its own small parts | Layers are shared by a variable's shards and never change, so one live part keeps all the dead ones in the list |
| Merging in powers of two | A bitmap for each level on every shard |
| **Small saves do not compact. Every sixteenth writes all the rows since the last one that did, and replaces their layers** | One more bitmap, and no change to the stored format: the merged layers simply leave the list |

Once the small layers come to 1/256 of the variable, a save merges them and compacts in proportion. A shard that has moved does not know the older changes, and says so by the version in its answer. The layers then stay, and the next save compacts.
A save that compacts does at least 1/512, so that a shard which never changes does not keep old layers alive. It rewrites 1/128 at a time, and draws lots for whether to, since each rewritten range cuts a shard's changes into three parts.

FIGURES
