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

The figures are in docs/scaling.md.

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
