# Measuring costs, and planning again

*Its rules for slow machines were replaced by [one policy](one-straggler-policy.md).*

**Problem.** The planner's constants described loopback with a core for every process. Real machines are a hundred
times further apart, one box runs 540 processes on 32 cores, and a machine can turn slow in the middle of a run.

**Choice.** Measure parts, never the whole. Scaling the prediction by the measured step time would be right by
definition for the running plan, and say nothing of any other. So plans are compared by the model alone. Only the figure
that users are shown is corrected, halfway at each review, and the model's own is shown beside it.

| What | From |
|---|---|
| Cores, and who shares them | Each agent's host id and core count |
| Latency, bandwidth | Probes between agents, through the same loops and sockets as transfers. A few carry 512 KiB |
| Each node's time | A trace of three steps: the median step, with outlying replicas trimmed |
| A wake-up, and its jitter | The same trace: the quick ones, and what the mean has beyond those and the simulated waits for cores |
| A message, a frame, a byte | Processor time that the instructions do not explain, fitted over agents and tasks |
| Steps in flight | The leader's own count |

A plan keeps a model of itself with no times in it, so the old plan and a new one are priced by the same costs. The
forecast simulates a few steps in flight, with cores, wires and priorities. A new plan must promise 12%. It is then on
trial for four spells, and if it is slower the old one comes back and the bar doubles.

**Too low on one box.** We took the quickest quarter of wake-ups for all of them. Their times have a long tail even with
cores to spare (47, 74, 516 and 2,107 µs at 25, 50, 90 and 99% in one run), and a step waits for the worst. The forecast
now draws each from such a tail. Fitted without a limit, that predicted 34 ms for `larkspur`'s 18.5, because the long
waits there all come in a few bursts. Hence the limit of 150 µs on its mean.

**Twice too high on real machines.** `scripts/slow-network` showed 144 ms against a measured 105, with links of 37.5 MB/s
taken for 25. Every agent sent its large probes to the same peer, and we believed the upper quartile of them, though a probe
can only be slowed. With the probes spread, twice as many, and the 95th percentile, it found 37.1 MB/s and predicted 101
against 101. At 1.5 Gbit/s and 2 ms it needs about four seconds to get there. This has not been tried on real machines again.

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
Traces still raised some, always for a plan's hub: under `greedy`, two of three runs banned one, and the third nearly did. Allowing
each task its expected work as a margin did not help. A hub has hundreds of messages, each of which may wait a little, and
a task that is running an *untraced* step looks stalled. Now only the part of a wait that one turn cannot explain counts, and
a machine is held to the others' loss for each message and slice of work. The same runs then found no machine late.

A plan on trial also no longer gives way to one that uses a banned machine. We found that by reading, as a way for the
slow-machine test to fail under load; the one failure that we saw left no logs.

A machine with no work shows nothing of its speed, so a ban simply runs out: after 30 s, doubling with each relapse.

**Noisy hosts.** With 990 agents on 29 hosts, and on hosts whose cores were often taken away, many healthy machines were
banned. One box with 1,000 agents shows it too: over 20 bans in a minute. Each was late by our rule, but so would the next
have been, and a step waits for its slowest machine. Three things changed, and the thresholds are reasoned, not fitted:

- A machine must lag twice as much as the slowest that would be left if all the allowed bans were used.
- One machine in 20 may be banned at once, or two. Beyond that a ban replaces one with under half its lag.
- A change of plan that leaves machines is checked against the step's measured pace, since the forecast takes any lag at
  its word. After two in a row that gain under 20%, the step heeds no new ban for a minute, doubling up to 16. A drop in
  pace ends that at once, so a machine that really turns slow is left two spells later than it would have been.

With 250 agents on 8 busy cores, for 50 s, old and new in turn: 5, 1 and 5 bans before, and 1, 0 and 3 after. Runs so short
never reach the third rule, which only unit tests show. None of this has run on real machines.

**Not done.** Shards do not leave a slow machine by themselves. A machine's pace is one figure, so one slow task takes
its neighbours with it. Work on the host from outside the cluster is not modelled: on a box at three times its cores'
load, `layered` was predicted at 10 ms and ran at 50.

Once, at a load average above 130, a task that was stopped 95% of the time kept its work for 90 s, at 26 ms a step. We
had no logs, but reading showed a hole: after ten looks that find nothing, the slow pace became the norm, and later
sightings were thrown away. The looks now begin again while a plan is four times slower than its best.
