# 4,800 tasks on 150 machines, with owners

**Problem.** Ten times the main job had made 186 to 252 steps a minute at `eaaa410`, and [owners](owners.md) had never run at that size. The aims were twice that, 80% of a bare replay of
the frames, a save of all 80 GB, and pauses under 3 s for the loss of 5% of the compute machines and of the leader.

## Counting first

From the plans, for 125 compute and 25 parameter machines with 32 tasks each:

| A step | Frames | MB | Frames at a parameter machine |
|---|---|---|---|
| Direct, with relays | 11,000 | 343 | 375, which bring it 5.9 MB |
| Flat owners | 65,000 | 410 | |
| Nested owners | 26,500 | 494 | 737. A compute machine has about 285 |

The planner takes the nested form. Its busiest machine sends 3.6 MB, where that of the direct form sends 5.4, and most of its bytes are off the chain between steps.

A table has no owners if its shards are on more than 48 machines and its replicas on more than 128. We tried without that limit. With shards on 100 machines each owner then had 706 frames a step,
since it talks to every one of them. Owners need a level of relays toward the shards first, which we did not build. So the limit stays, and 150 machines of 32 tasks are within it.

## Start-up

Rehearsals on an overloaded box showed four ways in which a healthy machine was blamed while shards were made and peers dialled. Each judged silence or lateness without asking who had been slow.

| What happened | What is done now |
|---|---|
| A task that was runnable but got no core was reported frozen | Only one that is stopped or asleep is |
| An agent that had itself stalled reported its peers out of reach, and they reported it | Its own stall excuses the peers, and a stalled machine is not taken for a cut |
| Steps were started again for a straggler, by a forecast that was ten times too low for the first steps | That waits until the plan's own pace has been measured |
| At 1,000 machines, hundreds were suspected together while they dialled. Each suspicion brought a new plan, and with it more dialling | While twelve machines have answered late within 2 s, the leader waits 2 s and not 0.5. After a real failure the rest answer promptly |

The last is probably what made one start take 41 s. The evidence for its cure is thin. We ran 1,000 machines on 12 cores of a quiet box, three times with it and three without, in turns. Only three
runs got as far as a step. The one without it had 10 false alarms, and the two with it had none. One of those two ended within the minute allowed, with a first step of 9.7 s.

**The other three found 4, 5 and 14 compute tasks down** just after the cluster had been ready, with either build. No machine had been suspected or given up, so their agents must have called them frozen or absent. We did
not keep the logs, and did not know why. [A later entry](starting-from-a-fresh-file.md) has the likely cause.

## The run

One run of `scripts/measure_scale.py` at `b12079c`, on 150 machines of 2 cores and three masters of 4, with shards of 50 MB. The store shared the 25 parameter machines.

| | Measured | The aim |
|---|---|---|
| First step | 9.8 s, with no machine suspected or given up | Met |
| Steps a minute with no save | 651 over 8 s, and 720 in the last 7 of them | Twice `eaaa410`'s calm 330, with no margin. 900 is **missed** |
| With a checkpoint of 6.2 GB, which took 10.9 s | 264 during it, and 429 over both spells | 1.7 times the 252 of `eaaa410`: **missed** |
| The replay of the nested form's frames, 50 steps | 1,199 | 54 to 60% of it: **missed** |
| Six compute machines frozen | A pause of 0.91 s | Met |
| The leader killed | A pause of 0.97 s | Met |
| Steps lost | None of 210. Every fetch equals the serial replay, as do the 0.04% of rows that were sampled | Met |
| A save of every row | 26 of 80 GB in 20 s, and then we had to stop it | **Not shown** |

The machines took seven minutes to start, which was most of the time that we had them for. So `eaaa410` did not run beside it, and its figures are from another day's machines. The full save came
last, after the faults and with no training.

**What limits it.** A step moved 438 MB, and the busiest machine sent 3.4 MB. Cores were half idle on the parameter machines and two thirds idle on the others, and the leader took 0.3 of one. So a step
waits for frames. Even the replay's steps took 37 ms at the median and 50 on average, so it too waits for late ones. The engine has arithmetic between its hops as well, and a commit
that needs every machine. We have no trace that divides the other 33 to 42 ms among those.

**A checkpoint cost 60% of the rate.** The store took 570 MB/s on the same two cores and links as the shards. At the true size of the main job, a save [costs almost nothing](the-true-size.md), so we suspect
the sharing, but did not show it. A rehearsal had found one other cause beforehand: the 192 shards that save at a time were the first 192, all on six machines. They now go round the machines.

**After the faults the rate was only 272 and 411.** The last plan, a repair, measured 192 ms a step. Its estimate showed why: 595 MB, with 10.2 MB from the busiest machine. Relays are added above 128 sources,
and we were counting junctions. The towers that a repair moves start new junctions on machines that have one already, so the loss of a single machine of 125 tipped the plan into relays. Counting machines
gives 503 MB and 5.4 MB, and a forecast 4% above that of the whole cluster. That has not run on real machines.

**A second try at the 80 GB,** on one box of 125 GiB that posed as the 150 machines, did not finish either. The shards and tasks took about 100 GiB, and the system killed the S3 server for memory
after 29 GB, which had taken 61 s. Training went on beside the first 15 s of it at 144 steps a minute, against 150 before, but those rates are the box's. The disk could not have held all 80 GB anyway.

## The capacity model

The [old model](a-thousand-machines.md#a-capacity-model) predicted 125 ms for this run, which took 92. It had been fitted to the direct exchange. We fitted its three terms again to the ten runs of the present
engine on 30 and 60 machines, and held out the two larger ones:

| The machines' term | Error on the fitted runs | 130 machines | 150 machines |
|---|---|---|---|
| **In proportion** | 10% | -14% | -26% |
| Square root | 11% | -39% | -25% |
| Logarithm, which the old model had | 12% | -50% | -23% |

Two sizes can hardly choose among these, and we saw all three columns before we chose, so the first row flatters it. The run on 130 also had shards of 15 GB, and its bytes are assumed. All three are a quarter too
quick at 150 machines, which had half the cores of the others and four times the tasks. The model has no term for that.
