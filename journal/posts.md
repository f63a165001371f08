# Posts: backups for owners, and for their towers

**Problem.** With [backups](laggards.md), only 36 of 50 compute machines were covered. The last gradient was an owner's own towers' in 65% of steps, one owner was the whole tail of a trace, and an owner's death ended an epoch.

**Outcome.** Every compute machine is covered, and a frozen owner pauses a job for about 30 ms where it took 600. **On 60 real machines the mean step did not gain,** in two turns on calm hosts. The target of 18 ms on all tasks is missed.

## The design

| Option | Verdict |
|---|---|
| Owners in pairs that are always awake | No new rule, but every gradient and weight goes twice, and pairs had lost on real machines. It is what `cover="pairs"` now gives |
| A late owner's stripe changes hands in a new succession, from the shards | The 16 steps in flight have been launched already, so it takes an abort, and stalls last for a step or two |
| The spare is sent each step's sums, and repeats the update | It must never miss a step, and an owner that wakes has no way to catch up |
| **Whichever host runs a step sends the other what it kept** | Kept |

An owner's state is only what its last eight steps kept. So a host that has been sent eight in a row is up to date, whatever came before. Taking over, handing back and catching up are then one thing, and no host is ever *the* owner.

What a machine does as an owner or a relay is planned as a part of its own, a *post*. **A post is a part whose own machine is always absent.** The rule that the first backup stands in for an absent machine then makes its home run it, and
the next is its spare. Waking, digests and the leader's gaps are as they were. The machine's own part is a leaf like any other. Only the chosen draft is lowered again with posts, so no forecast knows of them. A patch hands each back to its home, by a takeover.

| New rule | Otherwise |
|---|---|
| A host that runs a step first runs the live ones before it whose registers it lacks | It waits for a late host after all |
| The root waits for a signal from behind all that a post keeps | Two hosts could each send half of a step's results, and both drop it at the commit with nothing kept |
| A host that lacks a committed step's registers for 0.5 s tells the leader, which counts a gap | The leader takes it for able, and the step hangs if the other dies |

The last remains a way to lose an epoch: an owner may die after its signal has left and before its registers have. Registers cost one frame a step, with a stripe of the weights and of the optimizer's state. On six machines with Adam that is half again of what an owner sends.

## What each half gained

One box of five cores under a load of 80, with 16 compute machines, 6 owners and small towers. Three runs each, in turns. Stalls last 10 to 50 ms.

| ms | Before | Owners' towers have backups | And owners have spares |
|---|---|---|---|
| A calm step | 6.7, 6.0, 5.6 | 6.4, 6.0, 4.6 | 7.5, 6.8, 5.5 |
| One owner stalls half of the time: the slowest 1% of gaps | 48, 48, 34 | 55, 56, 58 | **27, 24, 24** |
| Every machine stalls for a tenth: a step | 12.3, 11.0, 9.1 | 12.0, 14.0, 11.1 | 10.5, 11.4, 8.8 |
| And its slowest 1% | 66, 63, 68 | 63, 67, 56 | 52, 48, 45 |
| An owner is frozen: the longest gap | 614, 668, 607 | 607, 676, 680 | **34, 28, 24** |
| Epochs for that, or for a kill | 1 | 1 | 0 |

**Backups for owners' towers gain nothing by themselves there,** since a frozen owner stops the chain anyway. They are what lets the leader excuse the machine.

On 60 real machines, in two turns of 20 s with a save, and with the leader's [account](one-account.md) switched off, a step took 23.3 and 23.7 ms, against 24.7 and 24.2 before posts. The slowest 1% were 95 and 65, against 93 and 107.
With 12, 18 and 25 owners a step took 26, 25 and 28 ms. We had expected more owners to win, once they cost no cover. All that was before the next section's changes.

## Why so much was repeated

On 250 machines, 65 to 99% of the work was repeated. **Our first reading was wrong, or the smaller part:** that a plan's first step set the usual pace badly, and that each plan began with no thrift. With that mended, 250 machines on one box still repeated 79%.

Six calm machines with full links showed the rest. They repeated 66 to 80%, and took 246 to 311 ms a step against 163 with no backups.

| Change | There |
|---|---|
| A fan-in allows for the least of its last nine spreads. A spare's step counts double, and wakes its home's backup only at first. Relays wait a step longer. A large plan starts thrifty | Together, nothing: 77 and 80% |
| **The rule that needs no quorum times only the oldest step, from the end of the one before.** It had timed each from its launch, so all 16 were overdue and lacked every part | 40%, and 228 ms against 173 |

Each is one run of 60 steps. The first row's changes are reasoned from real machines' counts, and were not timed apart. What is left there is not explained, and no backups are chosen unasked on full links.

## Not built

| Idea | Why not |
|---|---|
| Near rows that the step just before did not write leave a step early | We drew the main job's ids. Of a machine's 2,399 distinct rows, 1,464 were written in the last five steps, and **1,156 of those in the very last.** The rest are a tenth of its bytes on the chain, and would need a frame of their own |
| A host gets the dense weights once for both seats | With a fifth of guests awake that is also a tenth of an owner's bytes. Halving those bytes, by twice the owners, showed no gain |
| A holder's routing moves to its tasks | Its agent took 6.5 ms a step at full size on one box. The kernel had 40% of that, the directory 7%, and routes about 7%. No one cause is worth a hop |
| A second backup for every part | With each machine stalled for a tenth of the time, some part has both hosts stalled for a fifth of it. In the job above, a trial took 9.7 and 8.1 ms against 10.0 and 9.2, and its slowest 1% 39 and 40 against 44 and 48. It repeated 31% against 25. Workers allow it, but the planner's count of memory does not |

**The calm step of the short freezes** had lost 7% against `3369f216`. The two builds have the same plan there, with no backups: 188 frames and 7.1 MB. Ours took 2 to 3% more processor time in two turns, without LTO, and far more in a third, under a load of 70.
The loss is still not explained.

## What stands in the way

- Any one receiver can wake a backup, and most alarms are false. With patience that never grew, a calm box repeated half of its work. So thrift lengthens the wait for true stalls too. A host could wait for a second receiver's word.
- Each wake costs a frame to every sender, and a backup that stays awake for only four steps is woken in most of them.
- Holders have no backups.
