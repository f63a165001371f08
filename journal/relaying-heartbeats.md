# Relaying heartbeats

**Problem.** Every agent sent its heartbeats straight to the leader. They were spaced out up to 1,200 machines, and from there the load grew without bound. In a profile of an idle leader of 1,000
machines, 58% of the time was in the kernel and most of the rest in the runtime, so what costs is the number of messages and not what is in them.

| Option | Why, or why not |
|---|---|
| Space heartbeats out without limit | Simple, but an idle machine would take 12 s to miss its leader at 10,000 machines, and the leader as long to miss the machine |
| Let committed steps stand for heartbeats | A step shows that all its machines are alive, but says nothing of idle ones or during long steps |
| Send only liveness up a tree, and figures seldom | Slow steps' causes and the planner's measurements would be many seconds late |
| **Send whole heartbeats through relays** | The leader hears 128 machines at any size, and nothing that it knows gets older than two heartbeats |

We had rejected a tree because the leader would judge a machine by its parent's health. It does not, because a member keeps its own connection and turns to it whenever in doubt:

- It uses its relay only if the leader's answer came back that way since its last heartbeat.
- Anything that needs a decision goes straight: a task that has died or frozen, or a peer that is out of reach. So a relayed heartbeat, which can be overtaken, only ever updates figures.
- A relayed heartbeat counts from when the relay got it. Otherwise one that a frozen machine had just sent would put off its suspicion by a second.
- Trouble on a link that carries only heartbeats is not reported.

**The case that took thought** is a member that is cut off from the leader but not from its relay. Each end would go on thinking the other alive, and a command would never arrive. Pinging every member
would cost as much as the heartbeats did. So the leader pings a member only once it has commanded it, and for as long as any chore is outstanding. A member that leaves a ping unanswered is neither believed
nor answered, turns to its own connection, and is then judged like any other machine. While nothing is asked of it, the cut goes unnoticed and does no harm.

## Figures

The leader's cores with no job, three runs each in turns, on one busy box:

| Machines | Before | With relays |
|---|---|---|
| 128 | 0.027, 0.028, 0.033 | 0.033, 0.041, 0.038 |
| 400 | 0.069, 0.088, 0.071 | 0.044, 0.048, 0.045 |
| 1,000 | 0.101, 0.109, 0.109 | 0.064, 0.062, 0.062 |

At 128 no heartbeat is relayed, and the second build has other changes too; we do not know which of them costs the difference. The messages no longer grow, but the load still does, by about 0.03 for each 1,000
machines where it was 0.09: the leader decodes every heartbeat, and looks at every machine on each tick. Of 150 real machines, 22 were members, and none was given up wrongly. A third of the simulator's
scenarios have only two relays.
