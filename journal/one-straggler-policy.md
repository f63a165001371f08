# One policy for stragglers

*[A later entry](remedies-on-trial.md) overtakes what this says of slow links, and of links with no way round. [Another](many-stragglers.md) replaces its rule and its cap.*

**Problem.** Five layers judged slowness: late probes between agents, an excuse for agents that were busy, a cap on bans, sightings in traces, and a
truce for steps that bans had not helped. Each had been added for one false alarm. Together they took 3 s to leave a slow compute machine, never
relieved a slow parameter machine, gave no reason for an idle one, and took it back by a timer whether or not it had recovered.

**The cause of most layers was the measurement.** A probe went through both agents' loops, so it was late if either end was slow or merely busy, and
the leader had to work out which. The leader's own ping has one end in question, and is answered outside the agent's loop. It also reaches a machine
that has no work, so a straggler can be seen to recover.

**The rule** that is left is in `coordinator/health/stragglers.rs`: a machine is a straggler if it lags twice as much as the worst that would stay, and
10 ms more. Late answers, late tasks and repeated outages are three measurements for that one rule, with one doubling penalty. Flapping under the
same rule has a use of its own: when the whole network blips, no machine stands out, and none is avoided.

**What it gives up.** A path between two workers that is slow but never silent is not seen, if both are prompt with the leader. Nor is a third of the
cluster that flaps together avoided, since at most one machine in 20 can be.

**Idle tasks.** A machine that came back from a ban was used again only if a search promised 12%, and 16 tasks in 400 never do. We think that this is how
two plans came to use 384 tasks with no fault. Taking a straggler back now counts as growth, for which a step is planned again without that test.

**On 58 noisy machines, traces were the weak measurement.** In calm running they named two or three machines every 20 s or so, for lags of 14 to 34 ms, and each
parameter machine among them handed over, at the cost of an epoch. Worse, they filled the places, so a machine that really was 50 ms late waited 9 s for
one. Pings named no other machine in those runs. So traces alone no longer cause a hand-over, and any other finding takes their place. The next section
replaced both exceptions.

## Taking the noise out of traces

Traces were now a second layer again: they had their own rule for what stands out, and four exceptions elsewhere for not being trusted. They were measuring two things at once.

- *Stalls,* as the time for which a message waited for its task. Three steps were traced only once the pace had dropped, and three sightings in ten looks were enough. So
  any machine whose host had taken a core from it three times in a bad spell was named.
- *Slow arithmetic,* as instructions that took longer than elsewhere. Nothing else can see that.

| Way to see stalled tasks | Why, or why not |
|---|---|
| Pass the leader's ping on to each task | A task's loop is late whenever it has work, which is the mistake that the probes between agents made |
| Subtract a task's processor time from the time that its answer took | A task that waits for a file, or for a later step's ids, would look stalled. And a machine that is left out could not be seen to recover |
| **Time the thread that already beats in each task** | It has no other work and needs no new message. It beats faster only after it has been late, so a calm cluster pays nothing |

Only the last was built. Its delays are reduced by the same code as round trips (`trace/src/lag.rs`). Traces keep only the arithmetic of the median step, and must
agree three times running. All four measurements now go through `outliers`, and `planner/predict/lateness.rs` and the exceptions are gone.

A rehearsal on a box with a load average of 380 then named two machines whose tasks woke 17 and 18 ms late while they made their shards, and the shards handed over in eight epochs, as each became
ready. A task is now forgiven two of its neighbours' time slices, and nothing hands over while shards are loading.

A machine whose link is merely full was [another false alarm](the-night-in-full.md#a-full-link-is-not-a-straggler).

## Two more ways to be idle

Reading the code against the promise found two ways in which a healthy machine could stay out for good. Each needed a search to promise 12%, which one machine in fifty never does.

- A new leader repairs the last one's plan, but knows nothing of its stragglers, and so never took one back. An inherited plan that leaves a usable machine idle is now followed by a search.
- A cut is forgotten after 6 s, but nothing planned again. To do so at once would stop the job for 3 s in every 9 while the cut lasts, so it waits for the stragglers' doubling penalty.

## Links that flap without breaking

A link between two workers that dropped everything for a second or two, again and again, stopped the job each time and was never counted: TCP survived it, it was too short for a cut, and both ends
answered the leader. We first meant to use the delays of frames, which agents already report. But a large tensor on a slow link is late by that measure too. So each agent reports the peers that were
wholly silent, counting in its own ticks. A paused or busy agent then misses nobody, and only a silence that both ends report counts.

Leaving a machine out is no remedy when both ends hold shards. We thought of moving one end's shards away, which at the true size takes many minutes and leaves a healthy machine empty. The
planner can already go round a cut, so it is now asked to go round such a link too, and uses it only if there is no other way (`tests/chaos/flapping_link.py`).
