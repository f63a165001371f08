# The bad night with everything in place, and the second copy's price

[The figures](../docs/bad-night.md) are of `827daa2`, before the rebase that landed it, when the planner could still choose the nested exchange at this size. This entry says how they were taken, and what we tried for the one target that they miss.

## The night

We had the 62 machines for under six minutes, so the night was 180 s and not 300. A shorter night has the same pauses in less time.

| Seconds after the fault was ordered | Noticed | First commit afterwards |
|---|---|---|
| Compute machine destroyed | 0.80 | 0.98 |
| Parameter machine destroyed | 0.81 | 1.12 |
| Leader destroyed | 0.77 | 1.21 |
| Compute machine 50 ms late | 0.67 | 0.96 |

Each machine took about 0.2 s to die, which is why the pauses are shorter than the last column.

The calm run reported 1,649 steps a minute, which would make the night 96% of it. But the night's shards were being made during its last two seconds, so we count only its first 33. Its one save began at 30 s,
and went on through the first 12 s of the night. The planner also ended with different exchanges in the two: flat in the calm run, and nested in the night. So 93% is one rough comparison.

Two costs remain that need not be there. The epoch ends once more when a suspected parameter machine is given up, and twice, with a plan each time, when its new copies become homes.

## The nights before it

| | Two copies, `df3fff1` | One copy, `df3fff1` | With early suspicion, 58 machines, 100 s |
|---|---|---|---|
| Steps a minute | 1,145 | 707 | 1,260 |
| Steps lost | 0 | 524, reported and replayed | Not replayed |
| Pauses, s | 3.2, 3.5, 3.0, 0.4 | 3.3, 127 with the leader's, 0.4 | 1.04, 1.02, 1.23, 0.67 |
| Until the slow machine was left, s | | | 9 |

The night with one copy has not run again since loads were [paced](restoring-from-a-small-store.md).

## The second copy

**The bottleneck is bytes.** For one step of the main job with flat owners, each machine has:

| | Sent, MB | Received, MB | Agent, ms | Tasks, ms |
|---|---|---|---|---|
| A compute machine | 1.08 | 1.02 | 8.4 | 2.1 |
| A parameter machine, with one copy | 0.83 | 1.12 | 8.1 | 3.9 |
| With two | 1.75 | 2.04 | 9.5 | 6.2 |

The extra 0.92 MB is the summed gradient of 6,700 rows, and every way of keeping a standby up to date has to carry about that. We built three ways to move it, in the commit
"Try standbys spread over machines, on compute tasks, and sent to at once" (`ef33a3f`), which the next removes. They were timed in turns on a quiet machine, in runs of 10 s:

| Steps a minute | One box as 60 machines | 3 + 15 machines on links of 250 Mbit/s | MB through the busiest of those |
|---|---|---|---|
| One copy | 1,870, 2,966, 2,592 | 881, 892, 906 | 2.1 |
| Two, with a machine's standbys on the next | 1,470, 2,360, 2,264 | 753, 751, *502* | 4.2 |
| The standby's frame sent at once | | 781, 763, *338* | 4.2 |
| Standbys spread over all parameter machines | 2,042, 2,437, 2,348 | *390*, 760, *382* | 4.2 |
| Standbys on compute tasks | 2,246, 2,383, 2,516 | 807, 808, 806 | 3.3 |

The box's host was busy in the first round. The runs in italics met the bug in the next section.

- *Sending at once* was 2 to 4% ahead in the two clean pairs. That is too little evidence to remove the deferral, which is meant for the direct exchange.
- *Spreading* gained nothing beyond the noise, and any two parameter machines would then hold both copies of some shard.
- *Standbys on compute tasks* brought the cost to about 10%, because half of the extra bytes leave the parameter machines. But compute machines would then hold something that matters, and have no room for it at the true size.
  An operator who wants it can label the parameter machines as one zone.

Two more were rejected by counting. Merging the gradients of 8 steps, and sending a row's values where that is shorter, would save 18% of the standby's bytes and delay each commit by 8 steps. Having every
compute machine send to both copies would move bytes onto the chain, and leave what a parameter machine receives as it is.

**A wrong guess.** We thought that the earlier 8% and 18% were mostly the time to make twice as many shards, in runs of 12 s. That is a quarter to a half of a second, or 2 to 5 points. The rest is real.

## A full link is not a straggler

*[Trials](remedies-on-trial.md) have since replaced the rules of this section.*

In four of the nine runs above that kept standbys on parameter machines, the rate halved, and the busiest machine's bytes rose by a fifth or more. The leader's pings wait behind a machine's own data, so the parameter machine
whose link filled first stood out as late. Its shards handed over, which gave its neighbour twice the traffic. The neighbour was then late too, and handed over in its turn.

A round trip cannot tell a queue from a slow path, but the steps can: a machine that has become slow slows them, and a link that was always full does not. So late answers now cause a hand-over only if the pace has dropped, or if the machine has
never answered promptly. The price is that a hand-over waits for one window of 16 steps, and does not come if the machine slowed just as a new plan began.

In six more runs on a very busy box, that rule met four such findings, and handed over once, when the pace really had dropped. The neighbours then handed over as before. So a machine that has taken over another's shards now
keeps them, if late answers are all that is wrong with it. That last rule has passed the tests and the simulator, but has not been timed. Nothing yet undoes a hand-over that made steps slower, before the penalty ends.
