# Measuring costs, and planning again

**Problem.** The planner's constants described loopback with a core for every process. Real machines are a hundred
times further apart, one box runs 540 processes on 32 cores, and a machine can turn slow in the middle of a run.

**Choice.** Measure parts, never the whole. Scaling the prediction by the measured step time would be right by
definition for the running plan, and say nothing of any other.

| What | From |
|---|---|
| Cores, and who shares them | Each agent's host id and core count |
| Latency, bandwidth | Probes between agents, through the same loops and sockets as transfers. A few carry 512 KiB |
| Each node's time | A trace of three steps: the median step, with outlying replicas trimmed |
| A message, a frame, a byte | Processor time that the instructions do not explain, fitted over agents and tasks |
| Steps in flight | The leader's own count |

A plan keeps a model of itself with no times in it, so the old plan and a new one are priced by the same costs. The
forecast simulates a few steps in flight, with cores, wires and priorities. A new plan must promise 12%. It is then on
trial for four spells, and if it is slower the old one comes back and the bar doubles.

**Slow machines.** We first probed at every tick, and banned a machine that was late in two traces running. The test
that stops a machine for 100 ms at a time took 46 s with the whole machine stopped, and failed after 90 s with only
its task stopped. We put it down to two things. The 100 ms tick fell into step with the throttle, so the machine's own
probes left just as it woke. And most *steps* ran in the gaps between stops, so three traced steps often saw nothing,
and the next review took the slow pace as normal. Probes now go at uneven times and count from when they were due, and
a drop in pace is reviewed up to ten times. The same tests then took 2 and 4 s.

**False alarms.** Calm runs of `irregular --placer round_robin` banned healthy machines. We guessed that their agents
were busy, and excused those that use far more processor time than the rest. That was mostly wrong: on a loaded box,
four runs at once still banned seven, nearly all in the first seconds and at 2 to 8% of a core. Probes were late while
plans were installed and links dialled, and every agent probed the same peer at the same moment, the lowest first.
Staggering them, and asking that late probes *left* over a second as well, brought it to three. A machine's first
second of probes now does not count either, which brought it to none.
Traces can still raise one: with `--family random`, the same machine was late by 70 to 190 ms in three loaded runs, and
was banned in two. Allowing each task its expected work as a margin did not help, and was dropped.

A machine with no work shows nothing of its speed, so a ban simply runs out: after 30 s, doubling with each relapse.

**Not done.** Shards do not leave a slow machine by themselves. A machine's pace is one figure, so one slow task takes
its neighbours with it. Work on the host from outside the cluster is not modelled: on a box at three times its cores'
load, `layered` was predicted at 10 ms and ran at 50. The model of wires has not met a real network.

Once, at a load average above 130, a task that was stopped 95% of the time kept its work for 90 s, at 26 ms a step. We
had no logs, but reading showed a hole: after ten looks that find nothing, the slow pace became the norm, and later
sightings were thrown away. The looks now begin again while a plan is four times slower than its best.
