# Many stragglers at once

## The problem

A machine was compared with the worst that would stay under a cap of one in 20, or two. So three very slow machines of twelve excused one another, and the job fell to under a tenth of its rate. And the steps in flight
started again only if the plan was large, so a small job crawled for 20 s on a machine that was already marked.

## What stands out

| Option | Verdict |
|---|---|
| The largest gap in the sorted lags | Not built. It is safe from noise, but finds nothing when slow machines are slow by different amounts |
| Twice the median | Not built. In an overloaded cluster lags have a long tail, and a good share of them are over twice the median |
| **Twice the median and its spread** | Chosen. The spread is measured downwards, to the lower quartile, so the slow machines cannot widen it |

Pings have one more guard: a lag must also exceed the longest recent round trip of the median machine. Outages used to count as no lag until the third, so with the cap gone, the first half of a cluster to reach three would
all have stood out. They now count from the first.

Six late pings of 0.4 s take 2.5 s, which leaves nothing of a target of 3 s. Three running of 200 ms or more now count too.

## How many are left out

We expected the planner to weigh this. It does not: it makes every machine that has a lag a last resort, at any new plan. Under the cap that cost at most 5%, and without it a lag of 12 ms could cost a long step half its machines.
So each step's planner is shown only the stragglers whose lag exceeds what their share of its pace is worth (`worth_leaving`). A lag of 200 ms is exempt, since it says how long a machine stops, and not how often.

The check ran only at a launch, and with a full window no launch comes until a step has crawled to its end. It now runs at each tick, for plans of any size. The running steps start again if their lags add up to more than the work that is lost.

## Measured

In the simulator (`tools/simulator/src/pace.rs`), three of twelve compute machines stop for 0.4 s at a time. Steps in 2 s, before and from 3 s after: 121 and 126, 128 and 126, 127 and 127, 115 and 92, 120 and 126, 110 and 95.
When all twelve stop at random, for up to 30, 60, 120 or 250 ms at a time, none is out of the plan at any of six looks in a minute.

On real processes, on a shared box with a load average over 100, so the times are rough: all three were marked, and one slow machine was left out after 1.9 s, where it took 25 s. Four runs of 25 s on 24 machines there marked none.

## What is left

A cluster in which more than half of the machines are slow has no stragglers. A third of the machines that are far from the leader, as in a remote zone, now all count as slow.

## A long step's first plans

Until a step's pace had been measured, its plans left out every straggler. That takes 16 steps, which is 40 s for steps of 2.5 s, and such a job on 60 machines had 130 findings of 20 to 50 ms. Its last forecast now stands in for its pace.
This was found by reading, and has not been run on those machines.

## A quarter of the machines, at full size

An earlier figure of "3 to 5 s" was the window in which the rate had been measured, and not the time that it took. So we counted `larkspur`'s steps in each half second, on 32 quiet cores, while 13 of its 50 compute machines
were stopped for 0.4 s at a time with 10 to 30 ms between. Nothing was changed for it. The other 37 machines' share of the calm rate is about 24.

| Calm | To 0.5 s | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 | 4 |
|---|---|---|---|---|---|---|---|---|
| 31 | 2 | 1 | 2 | 21 | 30 | 27 | 25 | 27 |
| 32 | 3 | 1 | 2 | 17 | 28 | 30 | 29 | 30 |
| 33 | 3 | 1 | 1 | 15 | 25 | 32 | 29 | 31 |

## Links that are merely full

[`dlrm`'s machines were marked](sums-in-waves.md) for answering 200 to 300 ms late behind their own traffic, in steps of 2.5 s, and a lag of 200 ms is always left out. [Trials](remedies-on-trial.md) guard only hand-overs.

Asking agents whether their links are full would not do, since a link that has become slow is full too. But a queue of the job's own making drains in every step. So late answers are no finding while the lag is under half of
the step's usual time, and the machine has answered promptly within two such times. A link that holds the steps up stays full for longer, and a machine that keeps stopping still shows in its tasks.
A ping that waits for over half a second still counts as an outage.
