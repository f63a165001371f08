# Remedies on trial: hand-overs, slow links and frozen tasks

**Problem.** [The policy for stragglers](one-straggler-policy.md) had left gaps. A busy parameter machine was sometimes made to hand over, and that was not undone even if it halved the rate. One that slowed just as a
plan began never handed over. A slow link between workers was unseen, a failing one with no way round was used for ever, and a frozen task cost 3 s.

## One rule in place of three

The gaps in hand-overs had one cause. A round trip cannot tell a queue from a slow path, and three rules [guessed beforehand](the-night-in-full.md#a-full-link-is-not-a-straggler) which it was. New plans already had a better way: try it, and look.

| Way to tell | Why, or why not |
|---|---|
| Compare with the plan's best window, as before | Any noisy window is 40% over the best, and a new plan has no best |
| A queue is sometimes empty, so look at the quickest round trip | A machine that keeps being stopped is sometimes quick too. We use this only for a link with no earlier pace to go by |
| Always try the remedy | A job that fills a link would pay for a trial at every finding |
| **Wait until steps have lost a second, then try it and compare** | A second is about what a mistake costs, so neither error can cost much more than that |

Only the last was built (`health/trials.rs`). The usual pace is the lower quartile of the last 64 windows, over all of a step's plans, leaving out those in which the lateness may already have begun. With none, the remedy is
tried. So a job whose link is full from its first step now pays for one trial, which it did not before. A failed trial makes that slow pace the usual one.

The rule against cascades had kept a machine that had taken over shards from ever handing over for late answers. It now only resets that machine's usual pace.

Writing the scripted tests (`tests/remedies.rs`) showed one more gap. A lag counted only if it was a fifth of the *present* step, so a machine that a step waits for many times over could slow it too much to be noticed.

## Slow links

Echoes between agents were once the source of most false alarms, because they are late whenever either end is busy. But a busy agent finds all its links late. So each agent names only a link that stands out from its others, and the leader
believes it if both ends do. That adds one field to a heartbeat, and no work that grows with the number of links. The remedy is the one for a cut, and it has the same trial.

## Links with no way round

| Remedy | Why, or why not |
|---|---|
| Drop the copy at one end, as for a cut | It would trade safety for a few seconds in five minutes |
| Drain the machine | Steps that name its tasks would fail, and copies could land on compute tasks |
| **Move its copies to other parameter machines,** each before the old one goes | It is slow and is not undone, so it waits for six stalls and not three |

With two copies on two machines none of these is acceptable, and steps go on waiting for the link.

The simulator's machines had never reported a stall, so none of the rules for stalls had been simulated. They do now, and the family `links` strikes them. Its first 3,000 seeds found two bugs, both where a drain met an evacuation. A copy for the
drain was made on the evacuated machine and dropped again, for ever. And one that could only go to a compute task was refused. Every other reason for a copy now outranks an evacuation.

Its slow link also made steps long enough to show an older bug, in one seed of 4,000. The drop of a variable ends the epoch, so a client that kept making and dropping one kept another's step from ending for 40 s. A drop now
waits for a step that is [protected](sheltering-long-steps.md), as an aborted slot does, but for at most 10 s. A longer step can still be starved by drops that never stop.

## Frozen tasks

A shorter timeout would have restarted tasks and failed saves for a stall of a second. Having the agent withhold its answers to pings would have needed no new message, but would have left a whole machine for one task, and
done nothing where that machine holds an only copy. So a task can now be a suspect as a machine can, with the same patience. The evidence is better than for a machine, since the agent can see that the process is stopped and not starved.
Its thread beats a third more often, which brings the worst case from 1.2 s to 1 s. Nothing changed in when a machine is suspected.

## Rehearsed

`scripts/measure_remedies.py`, with three parameter and three compute machines in network namespaces on a very busy box, and two copies. Calm steps ran at about 330 a second.

| Fault | Runs | What happened |
|---|---|---|
| None, for 30 s | 1 | No finding |
| A parameter task stopped | 3 | Pauses of 0.98, 0.91 and 0.76 s |
| A compute task stopped | 3 | Pauses of 0.84, 0.64 and 0.77 s |
| A parameter machine stopped for 100 ms at a time | 3 | Found after 0.6 to 0.7 s. It handed over after 1.7, 2.5 and 1.7 s, and the rate rose from 20 to 70. Commits still wait for it as a standby |
| One link held to 1 Mbit/s | 2 | 10 steps a second, until plans went round it after 3.4 and 3.6 s. Trying it again after 15 s cost 3 s more |
| All of a parameter machine's links stalled for 1.2 s in every 3.2 | 2, and 1 with one copy | It was evacuated after 18 s, and no stall was felt after 20 |

The first run of each of the last two was just before the last two fixes. None of this has run on real machines, and a hand-over that is undone has been seen only in the scripted tests and the simulator.
