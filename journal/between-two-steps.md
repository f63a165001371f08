# The idle cores between two steps

*Sending from several threads [was removed](fewer-frames.md#pruning).*

*The pinning has been [removed](pruning.md).*

**Problem.** With the main job on one box, a quarter of the cores' time is idle. In traces of a 16 ms step, towers run
for about 9 ms. For the rest, sums gather at the shards and new values spread from them, along two chains of about the
same length: the rows, through ten agents, and the dense weights, up one tree and down another.

**Method.** Separate runs differed by more than any effect, since the host's other tenants took up to a fifth of the
processor. So the variants were switched inside one running cluster, in random order, and each was timed over many spells
of 24 steps. Figures are steps a minute on 32 virtual cores of an AMD EPYC, with 20 MB shards: the median spell, and the
range. Tables cannot be compared with each other. Commit `00d48be` has the switches, apart from the priorities and the
pinning, which were set from outside.

## What did not help

Eight spells each, with 4 to 7% of the processor taken by others.

| Variant | Steps a minute | Idle |
|---|---|---|
| As it was | 3,622 (3,096 to 3,809) | 26% |
| Work that runs ahead is held until the machine has finished a step, and ids ride with gradients | 3,528 (2,697 to 3,676) | 25% |
| The same, but handed to the towers with their rows | 3,512 (2,585 to 3,862) | 26% |
| The first, with short slices for agents and `nice` 10 for towers | 3,233 (2,567 to 3,530) | 25% |
| Higher priority for the parameter machines | 3,411 (2,796 to 3,653) | 29% |
| Reno in place of BBR | 3,545 (3,022 to 3,869) | 27% |
| An agent that is gathering frames naps for 150 µs, so that senders need not wake it | 3,565 (3,240 to 3,883) | 25% |
| It spins for 300 µs | 3,541 (2,632 to 3,858) | 21% |
| Six or more readable links are read by several threads | 3,435 (2,790 to 3,783) | 25% |
| Eight threads send, not four | 3,488 (2,984 to 3,794) | 26% |
| One thread sends | 3,512 (3,143 to 3,836) | 30% |
| The dense weights in one stripe, not four, with a radix of 4 | 3,737 (3,240 to 3,977) | 26% |
| The same with a radix of 8 | 3,520 (3,005 to 3,840) | 26% |

The wrong guess was the second line. We expected 15% from moving the drawing of data into the lull, and the idle time did
not move. A later and quieter comparison of one stripe with four gave 3,905 and 3,858, so the cost model was left alone.

## What did

The traces also showed processes waiting while cores were idle. Seventeen spells each, with 1 to 2% taken by others, and
one stripe:

| Kept to one core each | Steps a minute |
|---|---|
| Nothing | 3,905 (3,285 to 4,129) |
| Agents | 4,115 (3,147 to 4,417) |
| Agents and parameter tasks | 4,177 (3,173 to 4,361) |
| Only the parameter machines' agents and tasks | 3,920 (2,876 to 4,117) |

On a busy host, pinning all the tasks, with or without the agents, had given nothing (2,603 and 2,619 against 2,640). Our
explanation, which we did not confirm, is that the kernel wakes an agent on the core of the one that wrote to it, so that
agents queue behind each other, and that tasks must stay free to fill the gaps.

**Choice.** A local cluster with more machines than cores gives each agent a core, in turn. An agent that runs or waits
for more than 80% of the time leaves its core, so one that is the bottleneck, or shares with one, is placed by the kernel
as before. Agents on machines of their own are never pinned.

The table is from pinning by hand. The rule as built was timed only at a quarter of the size, with 15 machines on 8 cores
of a Xeon that had other work. Without and with it: the main job 6,903 and 7,104, and later 10,594 and 10,766; `heavy`
2,894 and 3,058; a hot shard 5,215 and 6,309. All these ranges overlap widely. In three spells of a smaller hot shard,
on the same box at its busiest, it lost: 9,551 and 8,058.
