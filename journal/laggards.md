# Pairs, backups and laggards: the worker's side

**Problem.** With [far rows and launches off the chain](off-the-chain.md), a step waits for the latest machine with replicas, twice. On 60 real machines that was half of a step, and which machine it is changes within a minute.
Running a late machine's work on another hides that, but only if nothing else waits for the late one: no launch, no commit, no abort and no memory. [The leader's side](late-and-dead.md) has its own entry.

**Outcome.** On all 480 tasks of 60 real machines, a step took 30.6 ms with backups where it took 42.4, in turns, with a fifth of the work repeated. Without two parameter machines whose hosts stalled, it took 19.7, and the prototype's
bare frames 16.9. What is left is late holders and late owners, which nothing repeats.

## What is repeated

| Option | Verdict |
|---|---|
| [Twins](twins.md): a pass over the net that repeats marked work, and shares receives | Replaced. It needed a mark on every piece of work, and messages that never mixed a leaf's tensors with an owner's |
| Instructions in the host's own programs, behind a gate | Not built. Every step would pay for the sleeping ones' slots, no run could end before the watermark, and fusion would have to keep the two apart |
| Each leaf as a program of its own, with sends addressed to leaves | Our first design. It would cover an owner's towers too, but changes every send, the bundling and the patches |
| **A whole machine's part, copied as it is to another machine as a *guest*** | Kept. No program changes, the planner needs one pass over the finished plan, and a pair is a guest that is always awake |

What decided it was the guess that an owner's towers need no backup, since its stall stops the chain anyway. [That was half wrong](#what-still-waits). But then only machines that keep nothing between steps are worth covering, and those can be copied whole. A stateless relay is covered by the same rule.
A guest has a *seat* on its host, which is the top byte of an edge. Transfers, fragments and the channels to tasks therefore did not change, and an old master's plan is one with an empty table.

## The protocol

| Role | Does | Where |
|---|---|---|
| Sender | Gives a transfer to each host that is running its step, and keeps it for the others until the step commits | `agent::backups` |
| Receiver | Takes the first transfer. Once 70% of a fan-in has come, it waits a while and then wakes the backup of each part that it lacks | `backups::{arrivals, patience}` |
| Host | Runs the steps that it is woken for, and tells all its guest's senders so | `agent::guests` |
| Any | Drops a step that the watermark has passed, in the agent and its tasks | `Executor::commit` |

Receivers are also the senders of the next step's weights, and all miss the same machine at once. So they mostly push what they have kept before the host has asked, and a wake costs one hop. The host's word is what makes it sure:
senders need never agree on who is awake. A wake names only steps that have been launched, so a lost one is a fault that the leader counts against those very steps.

Two rules need no quorum. A broken link wakes the peer's backup at once, and a step that has taken 0.5 s and three times the usual wakes those of all that it lacks.

Memory behind a sleeper is bounded. What is kept for it goes at the watermark, launches name it as absent after 0.5 s, and then nothing is sent to it. We had planned that each sender would stop after two unanswered steps,
as the prototype does. That needs acknowledgements, and leaves a step hanging unseen if the other host then dies.
With one of ten machines frozen for a minute, and 9,000 steps, the two holders' agents grew by 20 MiB in the first 15 s and by nothing after. The longest gap was 44 ms, against 47 before, and no epoch ended. We did not wait for an hour.

Steps that other sessions have overtaken hold the watermark's floor back, perhaps for an hour. Executors therefore now go by which tickets have been passed, and not by the floor.

## When to wake, and for how long

Real machines' noise is 10 to 15% a run, which hides any choice here. So we played the recorded stalls of 50 machines through a model of the chain: 3.7 ms for a leaf, 70% more with a guest, 1.2 for an owner and 2 for a hop. Its calm step is 8.9 ms.

| In the model, with 12 owners | ms a step | Slowest 1% | Work repeated |
|---|--:|--:|--:|
| No backups | 25.7 | 75 | 0 |
| Woken for the late step only | 16.7 | 30 | 7% |
| And for the next 6, or 16 | 14.1, 13.5 | 27 | 14, 22% |
| The same, with the steadiest hosts for the least steady parts | 13.2, 12.6 | 25, 22 | 14, 21% |
| Each late step adds 12 to a part's credit | 12.5 | 23 | 22% |
| That, with spare owners that cost nothing | 12.3 | 23 | 23% |
| That, if a guest cost its host 30% and not 70% | 11.7 | 23 | 22% |
| Always awake | 11.8 | 16 | 76% |

- **Staying awake is most of the gain,** since stalls come in bursts. Credit that adds up gains nothing over starting the count again.
- **Spare owners gain 2% once the owners are the steadiest machines,** and the prototype's gained 4% on real ones (16.3 against 16.9 ms). We did not build them. That holds only while owners are chosen again as soon as one turns bad.
- The first build (`8ddfad82`) stayed awake for 6 steps after every late one. On a busy box, machines are often late without stalling, and it repeated enough to cost 6% when all was calm. With two stalling holders, a striped exchange repeated half of its work.
  **Now a backup is woken for two steps, and stays for 16 only if it has won.** The model gives the same pace for the same work repeated.

Two things then adapt. *Caution* lengthens the wait by 4% for each false alarm, and a win undoes six of those. *Thrift* grows while over 22% of all the work is repeated. Both were wrong at first (`23d4ea70`): a win undid only three,
and the budget was a fifth of the covered machines' work, kept only by waiting longer. Real machines with a quarter of their time stolen then took 34 ms a step, so we gave the model heavier stalls, and the rules themselves.

| ms a step in the model, and work repeated | The recorded stalls | Twice as many | A quarter of the time |
|---|--:|--:|--:|
| No backups | 32.8 | 42.4 | 55.0 |
| `23d4ea70` | 15.7, 8% | 26.4, 13% | 44.4, 10% |
| Thrift mostly shortens the time awake, within 22% of all the work | 15.7, 8% | 22.5, 21% | 32.9, 23% |
| **And a win undoes six false alarms** | 13.3, 18% | 21.9, 22% | |
| Or twenty | 13.3, 19% | 21.9, 23% | |

These constants rest on the model, and have not been compared on real machines. On one box, with 16 compute machines, the last rules repeated 3 to 5% of the work when all was calm,
and 26 to 28% while each agent was frozen for a quarter of the time. So the budget is an aim, and no limit.

An owner's frames take milliseconds to leave, so we also tried writing first to the hosts of awake guests, and last to the machines that they stand in for (`20b34d10`).
Settings alternated every 32 tickets within one run of 1,612 steps on real machines, and the two changes cost 5.7 and 2.3%, each ± 3.7. That run had seven epochs, which start tickets afresh, so it may show nothing at all. We took them out.

An agent on a crowded host sleeps on the last sender of each fan-in. It now also listens to that part's awake backups, and for no longer than its patience, or it would never see a quorum. One that is running a guest hears everyone.

## Digests

A faulty processor would make results depend on which frame won. We had planned that senders would hash. **The receiver does,** with XXH3, as each transfer arrives: the bytes are then in its cache, only the last of a fan-in is on the chain,
no message changes, and a transfer that left before anyone thought of a backup is covered too. Digests outlast their step by 64 steps. Kernels give one NaN only, so a diverging job raises no false alarm.

This detects and does not prevent, since waiting for the second digest is waiting for the laggard. A step that the laggard drops is never compared.

## Traces

A receive that a backup had filled was matched with the late machine's send. That arrived before it left, so the clocks were moved, and the table blamed a machine that nobody had waited for. Guests are now traced, agents record who filled each receive,
and the phases leave out what a run did after the last of its sends that was taken (`trace::hosts`).

## What it gained

Steps a minute on ten cores of a shared box, as 4 parameter and 24 compute machines of one task, with a striped exchange. Agents were frozen as real hosts had stalled. Each is a run of 4 s, in turns.

| | Calm | Compute machines stall | All stall |
|---|---|---|---|
| No backups | 15,767, 15,612 | 9,151, 5,758 | 9,187, 7,568 |
| `8ddfad82` | 15,324, 14,029 | 13,116, 11,837 | 11,148, 12,412 |
| No backups, later | 14,664, 13,283, 14,095 | 9,583, 8,199, 5,771 | 7,350, 6,855, 6,215 |
| Staying awake only after a win | 13,189, 14,163, 14,749 | 12,732, 12,763, **3,216** | **4,958,** 11,850, 11,276 |

We have not explained the two in bold. Sixteen more runs of that build, made to catch one, gave 9,942 to 14,754. The box's other cores were under a load of 50 to 80.

With each of 16 machines frozen for a tenth of the time, a step took 4.03 times as long as a calm one without backups, and 1.46 times with them, in one run each. The four holders alone account for 1.37.

At full size on those ten cores, backups gained nothing under stalls (2,000 and 2,133 against 1,952 and 2,111, with the first build). The cores are then the limit, and a frozen machine only lends its core to another.

On real machines, with the first build, as the geometric mean of three runs of 3.5 s in turns:

| ms a step | No backups | Backups |
|---|--:|--:|
| All 480 tasks, while two holders stalled | 42.4 | 30.6 |
| All tasks, without those two | | 19.7 |
| 25 machines, while they stalled | 22.3 | 24.9 |

**Pairs lost** to the same number of machines with no twins, 33 ms against 20, in a turn when the holders were at their worst. Owners then send everything twice.

## What still waits

In agents' own records of 54 steps on all tasks, the chain took 24.6 ms: 11.0 for weights to arrive, 7.2 for gradients, 2.1 in tasks and 3.1 in agents. **One owner whose host had turned bad had 9.1 of those.**
The last gradient to reach an owner was another owner's in 65% of the steps, a covered machine's own in 31% and a backup's in 4%. Owners that are merely slow, and not frozen, are late twice, and
**5.4 of that one's 9.1 ms were its own towers',** which a backup could have run.

| ms after the median gradient | 90% | 99% |
|---|--:|--:|
| From a covered machine | 2.0 | 5.9 |
| From a backup | 2.4 | 9.5 |
| From an owner's towers | 3.6 | 16.4 |

A steady owner's agent is busy for 7 to 9 ms a step and sends 2.6 MB, so fewer owners cover more machines but lengthen the first hop.

## Not done

Owners and their towers [have backups now](posts.md), and that entry also corrects the rules above for when to wake.

- A host is sent the dense weights twice, once for each seat, and runs its guest after its own part. The model says that halving a guest's cost is worth 6%.
- A laggard learns that a step is done only from the watermark, so after a stall it runs a few steps in vain.
