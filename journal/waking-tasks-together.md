# Waking a machine's tasks together

**Problem.** A profile of the main job gave a quarter of a step to pipes, polling, the scheduler, `/proc` and local encoding. A step had about 2,300 context
switches, where a special-purpose prototype of the same job had 820.

**Method.** Two clusters of 40 shards and 200 towers ran *at the same time* on the same 8 cores, for 10 to 12 s, and we took the main threads' processor time a
step. Variants that should not differ came out within 1.5% of each other. Run in turn, they differed by 10%, because the box was shared with compilers. So all rates here
are rough, nothing was timed on 32 quiet cores or between real machines, and rows cannot be compared with each other. Each figure is one pair.

| Change | Core-ms a step, without and with | Outcome |
|---|---|---|
| Rings, one futex, cohorts, open `schedstat` files and fewer polls | 115.4, 108.8 | Kept |
| Of that, cohorts alone | 108.5, 110.0; and with one frame each way, 81.3, 79.2 | Kept |
| No address randomization, as a probe | 112.8, 102.9 | Not taken |
| Workers as forks | 122.1, 106.5 | Kept |
| Of that, agents forked from a local cluster's launcher | 105.5, 98.3 | Kept |
| Tasks under `SCHED_BATCH` | 107.6, 107.5 | Dropped |
| Tasks and agents under `SCHED_BATCH` | 109.2, 107.2; and later 80.9, 77.6 | Dropped |
| The last 1.5 MB of code on a huge page too | 78.1, 79.4 | Dropped |
| Whole-program link-time optimization, since two calls in three are indirect | 74.1, 79.3; 76.0, 83.2; 84.0, 86.0 | Dropped. Towers were a fifth slower, and we did not find why |

## Rings and one futex

Each direction has a ring of bytes in its writer's region. Tasks sleep on one word, a bit each, so one call wakes all eight. A busy task makes no system call
between its turns, where it used to poll, and a busy agent polls at most every 100 µs. An agent's tick no longer wakes tasks while steps flow, and a task that only
hands loans back wakes nobody.

**A wrong guess.** We expected 15% and got 6%. Most of what the profile put under `read` was the first touch of a cold stack and cold code, and it moved to the line after the futex.
So a tensor's description is now a few plain words, but we did not go on to remove it: the whole channel is about 1% of a step.

**Cohorts.** Three or more tasks that are woken together leave their results in their rings, and the last wakes the agent. A counter would be wrong for good if a task were killed
beside its decrement, so it is a set of bits, which the agent can simply clear. Four things bound the wait:

- A task leaves the cohort at its first transfer, when it sleeps, or after 0.5 ms of work.
- The agent gives a cohort 5 ms. A frozen task still looks awake, so it is in no later one.
- Anything but a transfer or "staged" wakes the agent at once.
- There are no cohorts while steps of two workspaces are running on the machine.

They take a fifth off a compute agent's wake-ups. In turn, on 120 tasks, a step cost 32.0, 35.5 and 38.2 core-ms with them and 34.4, 36.4 and 34.9 without, which shows nothing.
We feared for `irregular`, whose tasks are on different chains, and tried cohorts only among tasks with like programs. That made 3,269 and 2,848 steps a minute against 3,310 and 3,215, so it went.
It is in the commit "Gather only like tasks' results, and keep the code's tail on a huge page".

## One layout for all workers

We had [seen before](waking-cold.md) that address randomization costs a tower a tenth, and had kept it as a defence. But the cost comes from the addresses being different, and not from their being random.
Our explanation is that a core predicts branches by their addresses; the box has no counters to confirm it. Forks also share the pages that the loader has relocated, and gained more than the probe did.

| Option | Why not |
|---|---|
| No randomization, or an executable at a fixed address | It gives up the defence |
| A resident process that forks on request | One more process on each machine that can die or freeze, and its children are not the agent's |
| **Forks made first of all, which wait for their command** | Chosen |

An agent forks its tasks before it has a thread or has read a key, and `stepwise up` forks its agents in the same way. Masters and replacements are executed afresh, so crashing a task
again and again reveals nothing about the others' layout. The price is that an address leaked by one first worker holds for all of them, and that a replaced task is as slow as all used to be.
Real machines get only the part of the gain that comes from sharing within a machine.

## `SCHED_BATCH`

It saves up to 4% on a box that runs nothing else, since agents wake less often. But a batch thread preempts nobody. Beside compilers, a lone step of `null` on 16 tasks took 23.7, 31.8 and 19.7 ms
against 2.6, 2.3 and 2.9 (and 2.7, 3.2 and 2.6 with pipes), and the main job on 120 tasks made 4,249, 2,918 and 2,800 steps a minute against 5,788, 4,372 and 4,040. It was one call, and was not committed.

## Other jobs

These are steps a minute on 8 shared cores, in turn. They compare `9e9e7134` with `a0634fd4`, which also has the new executor, exchange and TLS.

| | Before | After |
|---|---|---|
| `null` | 2,550, 3,132, 3,277 | 4,651, 5,139, 4,736 |
| `gangs`, in runs of 4 s | 2,951, 3,895 | 4,739, 4,465 |
| `irregular` | 2,617, 2,448, 2,491 | 3,161, 2,752, 3,835 |

## What is left

At full size, futexes are 3.5% of the workers' time, `epoll_wait` 4%, and `/proc` and clocks 1%, on 8 cores. A step has about 1,570 switches of main threads. Tasks wake 1.25 times a step, but a compute agent
wakes 12 times and a parameter agent 35, for frames that it cannot use until the last has come. To wait for those in order, an agent would have to know which peers' frames depend on nothing that it has yet to do. That was not built.
