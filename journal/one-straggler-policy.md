# One policy for stragglers

**Problem.** Five layers judged slowness: late probes between agents, an excuse for agents that were busy, a cap on bans, sightings in traces, and a
truce for steps that bans had not helped. Each had been added for one false alarm. Together they took 3 s to leave a slow compute machine, never
relieved a slow parameter machine, gave no reason for an idle one, and took it back by a timer whether or not it had recovered.

**The cause of most layers was the measurement.** A probe went through both agents' loops, so it was late if either end was slow or merely busy, and
the leader had to work out which. The leader's own ping has one end in question, and is answered outside the agent's loop. It also reaches a machine
that has no work, so a straggler can be seen to recover.

**The rule** that is left is in `coordinator/health/stragglers.rs`: a machine is a straggler if it lags twice as much as the worst that would stay, and
10 ms more. Late answers, late tasks and repeated outages are three measurements for that one rule, with one doubling penalty. Flapping under the
same rule has a use of its own: when the whole network blips, no machine stands out, and none is avoided.

**What it gives up.** A slow path between two workers that are both prompt with the leader is not seen, except through traces. Nor is a third of the
cluster that flaps together avoided, since at most one machine in 20 can be.

**Idle tasks.** A machine that came back from a ban was used again only if a search promised 12%, and 16 tasks in 400 never do. We think that this is how
two plans came to use 384 tasks with no fault. Taking a straggler back now counts as growth, for which a step is planned again without that test.

**On 58 noisy machines, traces were the weak measurement.** In calm running they named two or three machines every 20 s or so, for lags of 14 to 34 ms, and each
parameter machine among them handed over, at the cost of an epoch. Worse, they filled the places, so a machine that really was 50 ms late waited 9 s for
one. Pings named no other machine in those runs. So traces alone no longer cause a hand-over, and any other finding takes their place. Neither change has run on real
machines. Traces can still have a healthy compute machine left out for 15 s or more, if the forecast agrees. The next thing to try is to drop them, and ping the tasks too.
