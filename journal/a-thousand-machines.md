# A thousand machines

*Later work overtakes much of this: [relayed heartbeats](relaying-heartbeats.md), [patched plans](patching-plans.md), and [a run with owners and a new model](owners-at-scale.md).*

**The first rehearsal never started.** With 1,000 agents on a box that was already overloaded, the three masters did not
form a cluster in 180 s. Each agent called each master about once a second, each call cost a TLS handshake on the thread
that runs Raft, and the masters' own calls timed out behind them. I had expected the leader's joins to be the trouble,
and had only added a back-off. Now an agent sends one byte ahead of its handshake; a master that cannot serve it hangs up
on all but 100 a second, and a leader starts one handshake for each turn of its loop. The same cluster was then up in 8 s.
(The back-off was lengthened in the same change, so the two were not measured apart.)

**The second lost its leader at the first plan.** The scheduler's counts showed agents that had run for 0.2 s and waited
for 16: the rehearsal had about three cores, and the leader was one thread among a thousand. That is an artefact of one
box, so a large local cluster now runs its machines at a lower priority than its masters. On the overloaded box the leader
then held its term, but starved agents were given up and rejoined. The figures are from an idle one.

**Found by reading, and changed without a measurement of each:**

- Every lost machine ended an epoch, and an epoch is a message to every machine: 50,000 for a loss of 5%. Now a machine
  that holds no shard and runs no step ends none, and planning waits for a wave of losses to be over.
- Peers and the leader gave a dead machine up after the same 3 s, so it could first be taken for dozens of cuts. A cut is
  now believed only if the leader hears from both ends.
- The watermark went to every machine each second. Launches carry it, so now it goes only to holders that they miss.
- Links to the peers of old plans were kept for ever, which tends to one with every machine.
- Heartbeats are spaced out above 400 machines. Sending them up a tree would scale further, but would have the leader
  judge a machine by its parent's health. Spacing stops at 1.5 s, since a fault must show within 10 s.
- Relays were the first machines of their groups, which are also the inner nodes of the trees of sums.

**Tuning became the storm.** Among 480 machines some are always late, and each verdict set off a search: two new plans in
12 calm seconds. Searches now rest for five times their length, and for 15 or 30 s in a large cluster.

**On the idle box, 4,800 tasks never came up.** Tasks froze and restarted about 2,000 times a second. I took it for a limit
on processes, but 3,000 tasks did the same, and 1,920 did not. The counts fit this: the box starts about 1,000 processes a
second, so a task's first beat came later than the 3 s that mean "frozen", and each restart kept the queue as long. A task
now has 8 s for its first beat, doubled after each miss. The diagnosis is from the counts alone, and the fix has not been run
on that box.

**The first save on real links failed.** With 990 agents on 29 hosts, 1,600 shards began to upload at once to a store of two
machines, whose own links then timed out, and the save failed after 43 s. Now at most 192 shards work on a save at a time. In the
next run, two saves of 8.0 and 6.9 GB went through.

**The pauses were handshakes.** We blamed the leader's looking through every shard for each machine. A profile of 4,800
tasks on one box put that at a tenth of a second in 80. Half of the leader's thread went on P-384, which the certificate
library picks when asked for no curve. It kept that thread busy for the 5.5 s that 960 machines took to rejoin. After each
new plan it took about half of the 125 busy core-seconds in the next five, as agents dialled their peers, and some were so
starved that they lost the leader. Keys are now on P-256, which is as strong as the X25519 and AES-128 beside it.
Credentials made before still work, and are as slow as before.

The work that did grow with the square went too. The leader keeps the catalog by machine, and a step that is not ready
remembers one thing that it waits for, where it used to check every machine and shard at each answer. A save no longer goes
through all its waiting shards as each ends, nor a load through all of its variable's parts. `scripts/rehearse 200 1000 250`,
on 8 cores of a very busy box, old and new in turn, with all these changes together:

| Seconds | Before | After |
|---|---|---|
| Ready | 1.6, 1.7, 1.5 | 1.1, 0.9, 1.1 |
| First step | 2.7, 2.6, 2.9 | 1.8, 1.6, 2.2 |
| Longest pause, of losing 5% and losing the leader | 4.2, 3.8, 4.3 | 3.1, 3.7, 3.7 |

Planning is what is left on the leader: 1.4 to 2.7 s at 4,800 tasks, spread over all the passes.

The figures are [below](#the-figures-before-owners).

## On 153 real machines, and fitting a model

**A wrong guess.** With 990 agents on 29 machines we made 180 steps a minute, and blamed the shared links by arithmetic: each carried 26 MB a
step. A model of the busiest link and the square root of the agents agreed, and predicted about 130 ms for the same agents on 153 machines. They
took 286, with 5 MB a link and cores a quarter busy: no better than on 29. The 480-agent job did gain, from 356 to 1,042.

What the slow runs share is the traffic as a whole, 770 MB a step, and the packets sent again, about 600 a step. So the model gained a term
for all bytes. We tried three forms for the agents' term, judged by leaving out each size in turn: the logarithm is 28% off, the square root 33%
and proportion 49%. Without the new term they were 33, 29 and 49% off, on three fewer runs, so the runs barely choose. We kept the least wrong.
It was chosen after seeing those runs, which flatters its error.

**What we tried against the miss at 4,800 tasks:** relays in the exchange, striped and flatter trees, a short retransmission timeout, and packing
the job on 150 agents (311 MB a step, and 252 steps a minute) in place of 990. None comes near 900. Not tried: sending the chain's frames twice,
and taking cold rows off the chain.

## The figures before owners

### Rehearsed on one box

`scripts/rehearse` runs `larkspur` with 1 MB shards, three masters and TLS. After a third of the run it kills 5% of the
compute machines, and after two thirds the leader. One run each, on 32 otherwise idle cores. **The rate here is bound by
those cores**, which do every machine's work: it says nothing of real machines. The leader's load includes planning.

| Tasks | Machines | Ready | First step | Steps a minute, faults included | Leader's cores: calm; 5% lost; new leader | Longest pause | Commit |
|---|---|---|---|---|---|---|---|
| 480 | 60 | 0.8 s | 0.5 s | 2,916 | 0.20; 0.18; 0.29 | 2.2 s | `2de58dd` or before |
| 1,920 | 240 | 2.4 s | 1.5 s | 665 | 0.17; 0.24; 0.37 | 3.2 s | the same |
| 480 | 480 | 1.6 s | 1.1 s | 1,184 | 0.16; 0.15; 0.19 | 2.1 s | `4bb9698` |
| 4,800 | 1,000 | 9.1 s | 6.0 s | 133 | 0.12; 0.26; 0.38 | 8.8 s | `298b26a` |

In each, the loss of 5% cost one epoch, so did the new leader, and no step was lost. The last row is
`scripts/rehearse 800 4000 1000`, and took 28 GiB. Another run of it, at `4bb9698` on a box whose host was very busy, took
**32 s** to its first step.

That size has also run on a box that was overloaded by other work. The record of 48 steps with no faults equals its serial
replay, though five starved agents were given up and rejoined. In a longer run there with faults, all the agents found a
new leader within 5 s, but starvation then cost it its term.

### On real machines

**1,000 real machines could not be had: 162 were the most,** of which 153 were workers. So up to 150, each agent had a machine
of its own, and beyond that agents shared machines, their cores and their links. These are virtual machines, nearly all of 2 cores, at least 2 ms
apart, whose traffic goes through tunnels and whose hosts had other tenants. All runs had three masters and TLS, and are single runs of 15
to 70 s, start-up and faults included, at `7ac4449` to `298b26a`. The table that the model was fitted to (`docs/real-runs.csv` at `b12079c`) has the
smaller clusters too, and earlier runs on machines of 4 cores. It leaves out trials of other settings, and the runs on 60 machines from
before the short TCP timeout.

| Agents | On real machines | Tasks | Shards | Saves | Ready | First step | Steps a minute | Leader's cores |
|---|---|---|---|---|---|---|---|---|
| 24 | 24 | 4 + 20 | 50 MB | 0 | 0.1 s | 0.6 s | 2,916 | 0.11 |
| 66 | 66 | 11 + 55 | 50 MB | 0 | 0.1 s | 0.6 s | 2,038 | 0.13 |
| 150 | 150 | 25 + 125 | 50 MB | 0 | 0.1 s | 1.1 s | 1,000 | 0.14 |
| 35 | 35 | 80 + 400 | 50 MB | 0 | 0.1 s | 2.1 s | 1,917 | 0.14 |
| 60 | 60 | 80 + 400 | 50 MB | 0; 1 | | 2.8 s; 2.0 s | 1,107; 1,010 | 0.14; 0.07 |
| 100 | 100 | 80 + 400 | 50 MB | 0 | 0.1 s | 1.9 s | 1,592 | 0.14 |
| 480 | 37 | 80 + 400 | 5 MB | 2 | 3.4 s | 2.1 s | 449 | 0.12 |
| **480** | **153** | 80 + 400 | 5 MB | 1 | 0.1 s | 0.9 s | **1,042** | 0.12 |
| 150 | 150 | 800 + 4,000 | 50 MB | 0 | 0.2 s | 11.2 s | 252 | 0.36 |
| 990 | 37 | 800 + 4,000 | 5 MB | 1 | 6.8 s | 12.3 s | 102 | 0.24 |
| **990** | **153** | 800 + 4,000 | 5 MB | 0 | 1.3 s | 5.0 s | **186** | 0.24 |

"Ready" counts from when the benchmark began, a second or two after the processes started. Three more runs outlasted the time that our script
gave them, and have no figures.

The last five lost 5% of their compute machines together near the end, and no step. In order, that paused them for 2.3, 1.1, 2.1,
**22** and 7.5 s. Each of their records equals its serial replay: every fetch, and a sample of the table's rows, which is 4% at 480
tasks and 0.01 to 0.4% at 4,800. So does that of the second run on 60.

| Target | Result |
|---|---|
| 900 steps a minute at 480 tasks, one to an agent | Met in one run, with three agents on each machine and small shards |
| 900 steps a minute at 4,800 tasks | **Missed by far:** 186 and 252 |
| Ready in 60 s, first step in 15 s, the leader under half a core | Met in every run |

| | What limits it |
|---|---|
| The rate, up to about 60 machines | The busiest link. A parameter machine sends its rows and only then receives their gradients |
| From there on | The slowest frame. At 990 agents on 153 machines, cores were 26% busy and each link carried 5 MB a step, but some 600 packets a step were sent again. At 480 it was about 20. We could not tell lost packets from a limit of the network as a whole, which carried 2.7 and 4.4 GB/s |
| The leader | Heartbeats, tuning and planning |

Three things went badly. The first two have [since been changed](../docs/failures.md), but not run again at this size:

- **The pause of 22 s** was with a leader of one core, during a save. A workspace makes one plan at a time, so a plan that is needed can
  wait behind a search for a better one. That is our reading of the code, and not a trace.
- **With 32 shards of 50 MB on each machine,** the leader gave up several machines in the first 9 s, while the shards were being made. They
  rejoined. That cost nine epochs, and is why the first step took 11 s.
- **Our store, two machines of 2 cores, took about 90 s for a save of 8 GB.** One run of 990 agents on 153 machines was stopped before it had
  reported, after 175 steps in about a minute. So the run in the table has no save, and no run has saved 4,800 tasks' full 80 GB.

### A capacity model

`scripts/fit-capacity` then fitted this to 51 runs of 27 shapes, from 6 agents to 990:

```text
ms for a calm step = 5.9 × MB through the busiest link + 0.19 × MB through all links + 3.0 × log2(agents)
leader's cores     = 0.10 + 0.12 for each 1,000 agents
s to a first step  = 0.5 + 1.6 for each 1,000 tasks
```

`train.explain()` gives both numbers of bytes. The first term is a link of 2.7 Gbit/s, used one way and then the other. The second is
what lost packets or a shared network cost, and the third the depth of the trees. The table's size does not enter: a step touches as many
rows in a table of any size.

**It is good to about a third.** Predicting each size from a fit that has not seen it, the error is 28% (root mean square). The worst are
among the largest: the three shapes of 4,800 tasks on machines of 2 cores come out 40% too quick, and 480 agents on 153 machines 85% too slow. The
constants belong to these noisy virtual machines. The planner's own model, which knows no lost packets, says 20 to 30 ms for 990 agents, and we take
that for the best that a clean network could do.

| *Extrapolated,* a machine for each agent | Steps a minute | With the two other forms that we fitted |
|---|---|---|
| 480 tasks on 480 machines | 790 | 760, 830 |
| 4,800 tasks on 990 | 325 | 400, 330 |
| 48,000 tasks on 10,000 | 40 | 70, 40 |

So more machines are not faster. Pack 8 or 16 tasks on a machine: the main job moves 54 MB a step on 60 machines and 235 MB on 480.

## Why the model left the manual

It was last fitted to 12 runs of release 0.2 on 30 to 150 real machines: a calm step took 3.2 ms for each MB from the busiest machine, 0.07 ms for each MB from all, and 0.28 ms for each machine.
Fitted to 30 and 60 machines alone, it was 14% too quick on 130 and 26% on 150. Release 0.3 has relays, striped exchanges and plans that leave machines out, which those runs say nothing of.
So the model, its script, its runs and the extrapolations to 12 TB were removed. They are in `bf0fc842`.
