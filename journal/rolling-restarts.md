# Rolling restarts, upgrades and levelling, measured

**Problem.** A rolling restart and a rolling upgrade should each keep 90% of the rate, and added parameter machines should be level as soon as their links allow. None of that had been measured on the main job.

## Restarts and upgrades

`stepwise bench larkspur --rolling` sends every node SIGTERM in turn. At full size on 32 cores of their own, at `1f324731`, [it kept 87% and churn 92%](../docs/bad-night.md#preemptible-machines).
That restarted a node every 3 s, where the default is 4.7 s, and ended before the last of the 63 had had its turn. An upgrade has not been run at that size.

The runs below had 120 tasks on 15 machines and 8 cores, and restarted a node every 4 s. For an upgrade, the nodes came back as the made-up next release of `scripts/rehearse-upgrade`.
Compilers kept the rest of the box busy, and the calm rate itself drifted by more than the 10% in question. No run lost a step.

| Run | Steps a second before | During | After | Longest pause |
|---|--:|--:|--:|--:|
| Restart | 72.3 | 65.1 | 64.7 | 0.33 s |
| Restart | 19.8 | 16.1 | 17.9 | 0.71 s |
| Upgrade | 22.4 | 21.4 | 21.8 | 0.78 s |
| Upgrade | 20.0 | 11.8 | 12.5 | 1.39 s |

A restart every 2.9 s on 30 machines made 3,264 steps a minute, and a calm run some minutes later 4,225. In a profile of the first row, the threads that plan, stream and map memory took under 3% of the processor time.

`scripts/rehearse-upgrade` packs seven restarts into 10 s, and kills the leader where an operator would stop it. It kept 88%, 66% and 92% on the same box.

A leader's restart is the longest pause. Of its 0.3 s, 0.2 s is the followers' wait before they stand, though its port already refuses them. Passing the lead on at SIGTERM would save that, and was not built.

## Levelling

Homes, standbys and bytes have a round each, and each waited 3 s after the one before. They now follow at once. With 2 GB of copies and as many parameter tasks added again, 1 GB had to move.
That took 11.7, 12.2 and 13.4 s before, and 8.7, 7.2 and 7.2 s after, in turns. The first 3 s are the wait for more machines, which stays, since a round for each arrival would move shards twice.

## A restart during a zone's outage

With one of three masters away, restarting another still stops everything until the first is back. The restarted one cannot show that its disk is current, and with one other it could elect a leader that lacks a committed record.
[Witnesses](what-old-disks-could-hide.md) count only workspaces' changes, and not votes. The status names `stepwise masters resume`.
