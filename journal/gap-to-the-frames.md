# The gap between the engine and its own frames

*[Fewer frames](fewer-frames.md) takes up what the last section leaves open.*

**Problem.** On real machines `eaaa410` made only 60 to 96% of what a bare replay of its frames made, and every full-size run
paused for 0.4 to 0.9 s. We [recorded the slow steps](slow-steps.md) to find out why.

## Pauses on the leader's connections

On 24 machines of 4 cores, the one long pause in 800 steps (316 ms) came during a save, while the leader's machine was also taking
the checkpoint. The workers had not stopped: thirteen steps committed in the 35 ms after it.

Agents had asked for a least retransmission timeout of 8 ms, but only on their links to each other. Connections to the leader,
between masters and from clients still had Linux's 200 ms, and BBR. Each of them carries one small message a step, with nothing
behind it to show that it was lost. All connections now have the same options.

On 6 machines with 0.5% of packets lost, timed alternately:

| | Before | After |
|---|---|---|
| One step in flight: longest pause in 5 s, ms | 325, 266, 242 | 86, 68, 76 |
| The same: p99 of latency, ms | 318, 257, 241 | 80, 68, 74 |
| 16 in flight: longest pause in 10 s, ms | 68, 69 | 83, 62 |

With 16 in flight the next step's report exposes the loss, so the timeout matters only when the window has drained or the next report
is lost too. So we have not shown that it explains the pause of 316 ms, which may have been the checkpoint filling that machine's link.

## The steady gap is small

On those 24 machines, with no save, the engine made 3,053 steps a minute in 14 s, of which its first step took 0.7 s. The replay of its
frames made 3,312 and `eaaa410`, in a shorter run, 2,118. Of eight critical paths of 13 to 28 ms, each spent 1.5 to 7.5 ms inside machines. The rest was two to
six hops, each waiting for its slowest frame. That is for [a different exchange](owners.md) to fix, and no tuning did:

| Drawn afresh each half second, on 6 machines | Change in the rate |
|---|---|
| The agent polls for 0.3 ms before it sleeps | -1.8 ± 1.8% |
| It polls for 20 ms | -2.3 ± 1.9% |
| Threads of idle priority keep all four cores awake | -27.8 ± 1.6% |
| The agent wakes its tasks before it writes to its peers | -2.2 ± 1.5% |

**The wrong guess** was polling. Spinning had once gained 17%, and we expected as much. These switches were a few lines each, and were not landed.
Sending an eighth of the probes' ballast, which we suspected of slowing the first seconds, changed nothing on 6 machines either.

## The first step

It waits 0.2 to 0.7 s for the shards to be initialized, and 16 steps wait with it. In a run of under 1,600 steps, those alone set the p99
of latency. With 0.5% loss, two first steps in six took 0.7 s more, probably because a lost SYN is sent again only after a second.
Such a wait is now reported, but not shortened.

## Packets of 1,500 bytes

On 6 machines, in two rounds of 6 s: `eaaa410` made 2,312 and 1,622, owners 4,101 and 3,123, and their replay 4,732 and 4,213. The direct
exchange under BBR made 2,604 and 1,937. That may be because CUBIC shrinks its window on a link that was idle for longer than the
timeout, which at 8 ms is every step. Two runs of different builds do not show it, so nothing was changed.

## On 60 machines, with owners

[The table](../docs/real-machines.md) is of the build that removed `give_way`. The pauses have gone: the longest in three runs was 141 ms, where
`eaaa410` had one of 421 to 547 ms in each. We cannot say which change did that. The connections' options, owners, and a first save that
skips unwritten rows all differ, and `eaaa410` cannot report its slow steps.

**The gap is open again,** at 61 to 87% of the replay. The flat exchange has 10,453 transfers between machines in a step, and the cluster spent
2.2 to 2.4 s of processor time on each, tunnels and start-up included, against 1.3 s for the replay and 0.7 s for the hand-written code. The
hosts took 26 to 34% of the time that our machines wanted, and the slow steps name the machines that lost the most: in the first run, the
machine with the most stolen time is a cause of five of the six slowest steps after the first. So we think that fewer frames and wake-ups would gain
the most. The nested form used 14% less processor time in its one run and was no slower, and the forecast (22 ms against 40 to 52) does not
see that. We had no time to try anything at this size.
