# Rolling restarts, upgrades and levelling, measured

**Problem.** A rolling restart and a rolling upgrade should each keep 90% of the rate, and added parameter machines should be level as soon as their links allow. None of that had been measured on the main job.

## Restarts and upgrades

`stepwise bench larkspur --rolling` sends every node SIGTERM in turn. At full size on 32 cores of their own, at `1f324731`, it kept 87% and churn 92%.
That restarted a node every 3 s, where the default is 4.7 s, and ended before the last of the 63 had had its turn.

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

A leader's restart is the longest pause. Of its 0.3 s, 0.2 s is the followers' wait before they stand, though its port already refuses them. The leader [now passes the lead on](#passing-the-lead-on).

## Where the steps went

A roll of 300 s at full size kept 89%. We expected the pauses to be the cause, but a compute machine's turn has none. The largest single cost was one that stayed after the roll had ended.

**Method.** The box's speed drifted twofold within a run. So a calm cluster and a rolling one ran at the same time on the same 6 cores, each with 120 tasks on 30 machines and shards of 20 MB, and we compared their steps for a second of processor time.
A node's turn of 4.4 s then has under half the steps that it has on 32 cores, so whatever costs a fixed amount for each turn counts over twice. Idle time in pauses does not count at all. Each row is one run.

| Restarted agents | Before | During | After |
|---|--:|--:|--:|
| Executed afresh, each with its own address layout | 1.01 | 0.85 | 0.91 |
| Forks that share a second layout | 0.99 | 0.87 | 0.97 |
| **Forks with the first workers' layout** | 1.00 | 0.89 | 1.00 |

A local cluster's first workers [share one layout](waking-tasks-together.md#one-layout-for-all-workers), and the roll undid that machine by machine. Real machines share no cores, so they never had that gain to lose, and this change does nothing for them.

The supervisor now keeps one more fork, which makes two whenever an agent is added or comes back from a drain: one to be the agent, and one to make the next. The supervisor adopts them. If that fork has been killed, the executable makes new ones.
An agent that crashed or was killed is still executed afresh, so crashing one again and again still reveals nothing of the others' layout.

Rolling side by side on 5 cores, the new build made 8.4, 5.4 and 5.1% more steps for its processor time than the old. In the calm 8 s before the roll they differed by 5.9, 1.4 and 1.0%, which shows the noise.
Beside a calm cluster on those 5 cores of a much busier box, with only about 55 steps in a turn, the new build made 85, 85 and 83% of its steps over the whole run, and 0.79 for its processor time during the last of those rolls.

What is left costs a fixed amount for each turn. In a profile with a quarter of the steps a turn of the full-size job, of about 15 points lost, streaming copies and faulting in their memory took about 8, planning 2, and running new plans unfused about 2.
None of these was built:

| Option | Estimated gain at full size | Why not |
|---|--:|---|
| Leave a parameter machine empty when it returns, for the next drain to fill | 2% | Each shard would move once and not twice. But the job would lack one parameter machine throughout, which may cost more where links are the limit |
| Level homes and standbys in one round | 0.6% | It is less than our runs differ |
| Fuse a new plan by the shapes that the last one saw | 0.5% | The same |

## Passing the lead on

At SIGTERM a leader has Raft transfer the lead, and ends once another has it, or after 0.25 s. The wait has a thread of its own, so a stuck master still ends.
With a counter on 12 machines, in nine restarts of each build in turns, steps paused for 0.23 to 0.37 s before, and 0.08 to 0.15 s after. That is only 0.2% of a roll's rate. On starved cores, where the agents' handshakes take most of the pause, it hardly showed.

## Upgrading the main job

`--upgrade-to` has the nodes come back as another executable, and `scripts/build-next-release` builds one with changed messages. Beside one calm cluster, a restart kept 0.82 and an upgrade 0.78, in one run.
While the versions were mixed, encoding and decoding took 1.9% of the processor time, against 0.9%, so CBOR was left alone. We put the rest down to two executables sharing the same cores, as two layouts do above, but did not isolate that.

With all 480 tasks on 60 machines, shards of 5 MB and only 6 cores, all 63 nodes were upgraded in 320 s. None of 6,240 steps was lost, the longest pause was 0.43 s, and the rate was about 85% of that in its first 20 s.
Its serial replay was given up after 13 minutes on one core.

## A quarter of the machines very slow

The main job ran on 56 tasks, and three of its twelve compute machines were stopped for 0.4 s at a time. In three runs it made 155, 168 and 161 steps a second before, and 150, 155 and 157 from 3 to 5 s after. It was near those rates after 1.5 s.

## Levelling

Homes, standbys and bytes have a round each, and each waited 3 s after the one before. They now follow at once. With 2 GB of copies and as many parameter tasks added again, 1 GB had to move.
That took 11.7, 12.2 and 13.4 s before, and 8.7, 7.2 and 7.2 s after, in turns. The first 3 s are the wait for more machines, which we kept at first, since a round for each arrival would move shards twice.

That was a bad trade. Four machines that join four, one by one, move 63% of the bytes in place of 50%, over links that would be idle. The wait is now 0.2 s, unless a repair or a drain has just changed some holders.
A second wait hid behind it: no stream opened for 1 s after an arrival, even one whose two ends were settled. A machine also stays new until the shards are level, or one that another followed would get no standbys.

`stepwise bench bulk` now times this from the machines' start, with no steps running. On three cores, in one run each, 160 MB took 3.57 s before and 0.43 s after, and 1.6 GB took 5.04 s and 1.88 s.
On 32 quiet cores they took 0.47 s and 0.91 s, as medians of three whose worst were 0.48 and 0.92. So each further gigabyte takes 0.3 s.

## A restart during a zone's outage

With one of three masters away, restarting another still stops everything until the first is back. The restarted one cannot show that its disk is current, and with one other it could elect a leader that lacks a committed record.
[Witnesses](what-old-disks-could-hide.md) count only workspaces' changes, and not votes. The status names `stepwise masters resume`.
