# The new hot path on real machines

**Questions that one box cannot answer.** There, links cost nothing and every machine shares the same cores.

1. On 60 machines, are flat programs, stripes and the new TLS path ahead of the hand-wired code, and 1.4 times `1ba85748`? Does the planner choose the best exchange there, and where does a step's time go?
2. On 60 machines behind links of 1 Gbit/s, how near does `dlrm` come to the links' limit, with and without 16 bits on the wire?
3. On 300 machines, does a declared delay hide the late machines as the model says, and what does a save cost?

Each needs that many machines, since the slowest of them bounds a step.

## 60 machines, at `77ade63e`

They had 4 virtual cores of a Zen 5, on hosts with other tenants. Traffic went through tunnels that use those cores. There were three masters, TLS, and SeaweedFS on two more machines.
Our runs took 20 s with one save, start included, and the hand-wired code's took 600 steps. They were in turns.

| Steps a minute | | | |
|---|---|---|---|
| `77ade63e` | 1,889 | 2,030 | 2,559 |
| `1ba85748` | 1,737 | 1,971 | 1,968 |
| Hand-wired | 2,176 | 1,649 | 1,771 |

**Processor time no longer bounds it.** The machines were 70% idle. An agent worked for 4 to 6 ms of a step of 30, and the tunnel for longer. In one traced step, 43 of 45 ms were transit.
No packet was lost: each retransmission was later reported as a duplicate.

**Stalls are uneven, and last.** A thread that slept for 2 ms at a time lost under 1% of 8 s on three fifths of the compute machines, and 8 to 35% on the worst three. The two machines with the most stolen time were among the worst
in both samples, 23 s apart, though others came and went. The model had given every host the same share.

So we drained the compute machines with the most stolen time, and the planner put the same 400 towers on the rest. One run of 10 s each, with no saves:

| Compute machines | Striped | Flat | Flat, in its second 5 s | Flat's frames | Its forecast, ms |
|---|---|---|---|---|---|
| 50 | 1,485 | 2,257 | 2,700 | 7,427 | 23.0 |
| 40 | 2,584 | 2,238 | 2,640 | 6,231 | 20.7 |
| 25 | 2,608 | 2,842 | 3,252 | 3,325 | 19.8 |
| 13 | 2,160 | 2,855 | 3,384 | 1,261 | 23.6 |

On all 50, the direct exchange made 1,781 and the nested one 1,851, so the planner was right to choose the flat one. But all 400 towers take only about 50 core-ms, and fewer machines do better.
One run's record of 865 steps equalled its serial replay.

## 300 machines, at `832353ea`

There were 50 parameter and 250 compute machines of 2 cores, with 4,800 tasks and shards of 50 MB. By then the planner chose the steadiest half of the compute machines itself. Each figure is one run of 20 to 25 s with no saves, without its first 5 s.

| Steps a minute | All 250 compute machines | The planner's 125 |
|---|---|---|
| The job as it is | 420 | 700 |
| A delay of 2, with 16 steps in flight | | 1,390 |
| The same with 32 | 730 | 1,290 |

So each lever nearly doubles the rate. But `1ba85748` had made about 730 on all 250 on another day, so days differ as much as designs do. The worst parameter machines lost 25 to 45% of their time, and the median one 1%.

**With a save every 30 s,** the delayed job made 815 over 72 s. Three things went wrong.

- The one save, of 25.7 GB, took 68 s.
- Machines were marked slow for answering 18 to 33 ms late, which ended three epochs.
- Stalls were taken for a slow link. And 64 shards moved in the middle of the save, which cost two fifths of the rate and a pause of 2 s. We blamed the link for that, [but it was levelling](stalling-hosts.md).

## The last two runs

**Questions.** On 300 machines, with the saves' pace and the false alarms mended, what does the job make with a save every 30 s, and do its records equal their replays?
On 1,000, once: how soon is the first step, what is the rate with and without the delay, and is a step lost when 5% of the compute machines and then the leader die?

### 500 machines, at `ca17c6e2`

No more than 500 could be had. That build was 0.3.0 with its last fixes to saves and health. There were 80 parameter and 400 compute machines of 2 cores, with 10 tasks each, and the store had 16 machines of 8 cores.
Shards were of 50 MB, a save was asked for every 30 s, and 16 steps were in flight. Each is one run, start included.

| | Steps a minute | First step, s | Saves | Longest pause, s | Steps in each 5 s |
|---|---|---|---|---|---|
| The job as it is, on all tasks, for 55 s | 488 | 4.9 | 1 | 0.48 | 24, 44, 32, 35, 43, 38, 48, 37, 46, 51, 53 |
| A delay of 2, on the planner's 1,890 tasks, for 55 s | 2,022 | 3.2 | 1 | 0.14 | 107, 186, 169, 184, 158, 159, 166, 190, 182, 174, 176 |
| A delay of 2, on all tasks, for 100 s with faults | 969 | 3.9 | 2 | 1.29 | |

In the last run 20 compute machines lost power, which paused it for 0.93 s, and then the leader was killed, for 1.29 s. It lost no step. No machine or link was blamed wrongly in any run.

**The three records were lost before their replays had ended,** so these runs are not shown to equal a serial one. The figures are from notes taken at the time.
That leaves the questions about 300 machines, and one more: does a run of this size with those faults equal its replay?

### 300 machines, at `a6462c48`

The machines were as in the first such run, and the store had 16 of 6 cores. Each is one run, with one save that began after 30 s.

| | Steps a minute, start included | First step, s | The save | Steps in each 5 s |
|---|---|---|---|---|
| The job as it is, on all tasks | 873 | 6.5 | 18.6 GB | 1, 73, 85, 79, 87, 91, 79, 72, 76, 83 |
| The same on the planner's 2,752 | 917 | 9.0 | 18.5 GB | 0, 73, 92, 89, 67, 86, 81, 82, 90, 103, 69 |
| A delay of 2, on the planner's 2,736 | 1,275 | 8.6 | 23.4 GB | 0, 88, 127, 128, 128, 122, 93, 95, 93, 128, 146 |

All three records, of 743, 901 and 1,248 steps, equal their serial replays. Each save took about 15 s. It cost the delayed job a quarter of its rate meanwhile, which is 13% of a period of 30 s, and the job as it is about 6%. The slowest steps then waited for parameter machines, whose two cores also wrote the parts.
One compute machine was silent for a second in the second run, which paused it for 1.3 s. Fewer machines hardly helped that day, where they had nearly doubled the rate before.

**The run with faults gave no record, through a mistake in our script.** It had each master ask who led, and end itself if it did. One asked late enough to find that it had just been elected, so two of the three were killed, and `sw.fit` waited
for a majority until we stopped it. Before that, 13 compute machines had lost power, and the job had gone on after 1.7 s. The run was not repeated.

### The run with faults, on 200 machines, at `a054268b`

**Question.** Does a run of 4,800 tasks equal its replay when 5% of the compute machines lose power and then the leader dies? On one box a killed process closes its connections, which a machine without power does not.
Tables lose their owners above 48 parameter and 128 compute machines, so 50 and 150 take the same path as 300 or 480 do, even after the loss.

**It does.** The job had a delay of 2 and shards of only 5 MB, and ran for 70 s on all tasks, with one save. Seven compute machines were cut off and lost power, which paused it for 1.1 s. The leader then lost power, for a pause of 1.5 s.
It made 1,053 steps a minute and lost none. Its record of 1,243 steps equals its replay, in every fetch and in one row of 63.

An earlier run on those machines had shards of 50 MB. It met the same faults and lost none of 1,859 steps, but gave no record: our own time limit ended the client while it waited for its last save.
The store had only 8 machines of 4 cores, whose logs show uploads that timed out, and a save of 38 GB took 100 s.

## `dlrm` on 60 machines, again

**Question.** Small tables are now spread over all parameter machines, and a link that a save fills is no longer taken for cut. How near does the job now come to the limit of links of 1 Gbit/s? One box cannot hold its 97 GiB beside 400 towers.

At `a6462c48`, bfloat16 made 26.2 steps a minute over 153 s with two saves, where it had made 19.6, and 31 before the first save. No epoch ended, and the longest pause was 4.4 s, during a save. The busiest machine sent 82 MB a step.

**Float32 then made only 5.7,** as the second job on that cluster. Its plan sent 560 MB from one parameter machine, where 158 had been measured before, and the planner itself forecast 30 s a step.
It had kept new shards off a parameter machine that was marked slow. [That was mended](a-ranker-on-slow-links.md) in `fe2da85d`.
