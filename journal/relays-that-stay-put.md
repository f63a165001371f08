# Relays that stay put

**Problem.** We planned the benchmark's own graph for 160 parameter and 800 compute machines of 5 tasks each, took away 40 compute machines, and counted. Planning was quick enough, but the plans were uneven, and a repair was worse than the patch that it replaced.

- A machine of 5 replicas can lie across two groups, and was then often a relay in both.
- Lost replicas went to the first machines of the cluster. Each of those then needed a second group's relays, and could become one of them.
- A search with machines away put all the spare replicas at the end, in groups of 128 machines.
- Sets were dealt in order of stolen time, which is never the same twice. So, by the code, each new plan would have given most parameter machines new peers.

**Decision.** Each set has a fixed place among its group's replicas. It goes elsewhere only if the machine there loses over 5% of its time, belongs mainly to another group, or has a set already.
Lost replicas go to their nearest neighbours in the tree of sums, and a search leaves its gaps at even intervals. The first row below is the gain of the fixed places alone. The other changes were counted only together with them.

| The busiest compute machine's frames a step (and peers), with a delay of 2 | Before | After |
|---|---|---|
| The first plan | 202 (72) | 133 (53) |
| Patched | 234 (88) | 166 (71) |
| Repaired | 314 (115) | 131 (52) |
| Searched again | 396 (163) | 131 (52) |

The repair needs 1,450 new links of 14,700, when every machine's stolen time has also changed by up to 40%.
The search's gaps at first ended with one in the last group, which can be short: of 400 compute machines, one then sent to twice as many as a usual relay. They now begin half an interval in. The search's row is from before that.

**What gained nothing.** These are milliseconds a step in the model of stalling hosts, from one seed of 60 steps. Seeds have differed by a fifth. With even stalls every host loses 7.4% of its time. With uneven ones
the median loses 0.5% and the worst 35%, in longer spells, which is a guess that was not fitted.

| Parameter + compute machines of 2 cores | Even | Uneven | Even, delay of 2 | Uneven, delay of 2 |
|---|---|---|---|---|
| 50 + 250 (measured: 143, and 82 with the delay) | 103 | 111 | 44 | 52 |
| The same with 6 sets, and not 8 | 100 | 96 | 45 | 51 |
| With groups of 16, and 10 sets | 103 | 97 | 45 | 51 |
| With groups of 16, and 16 sets | 103 | 114 | 46 | 51 |
| On the steadiest 125 (measured: 86 and 43) | 87 | 52 | 45 | 30 |
| 160 + 800, before this change | 139 | | 53 | |
| 160 + 800 | 138 | 134 | 50 | 48 |
| The same with 1 core | 150 | 149 | 59 | 57 |
| With 4 or 8 replicas a machine, and not 5 | 134 | 136 | 48 | 48 |
| With 12 sets, and not 16 | | | 51 | 50 |
| With 100 parameter machines | | | 53 | 50 |
| On the steadiest 500 | 125 | 50 | 44 | 21 |
| On the steadiest 250 | 107 | 45 | 40 | 22 |

So in the model only leaving unsteady machines out changes the pace. Even relays do not, since it charges little for a frame and nothing for a new connection.

**The replay.** The serial interpreter took 1.0 to 1.7 s for a delayed step of 4,000 towers on 8 cores, with shards of 5 MB. It kept all 4,000 gradients of a weight before it summed them, and read and updated a million rows on one thread.
With products summed as they are made, and rows and elementwise operations divided among threads, it takes 0.7 to 0.9 s with shards of 50 MB. These were not alternate runs, and the changes were timed only together.
Its 4 core-seconds did not fall, which we had expected them to. A fifth is copying rows, an eighth the allocator, and a tenth zeroing new pages.

**A rehearsal.** We ran 1,200 tasks with a delay of 2 as 240 machines on one busy box, for 45 s with two saves. Killing ten compute machines paused it for 0.47 s, and the leader for 0.76 s. No step was lost, and all 764 steps and every row
equalled the replay. That took 800 core-seconds, and seven minutes beside other work.
