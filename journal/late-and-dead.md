# Late and dead are alike: the leader's side of backups

**Problem.** With [backups](laggards.md), a step can finish without a late machine. But the leader still ended the epoch for every fault of every machine in a plan, and waited for all of them to install a plan,
enter an epoch or obey an abort. So a frozen machine stopped the job for 0.6 s, until it was suspected, though its backup had done its work within milliseconds.

## One question, asked exactly

An attempt is sure to finish if each part has a machine that was sent its launch and has had no fault since. The leader keeps the machines that fail that test as the attempt's *gaps* (`steps/laggards`), and an installation's likewise.
Death, silence, a restarted task, a cut, a broken link and a shortage of memory each only add one. The epoch ends when some part has no machine left (`Redundancy::spans`). A plan with no backups spans no gap, so the old rules are the same code.

| Option | Verdict |
|---|---|
| Senders skip a machine that has left two steps unanswered, as in the prototype | Not built. If one machine was skipped and the other then dies, the step hangs, and the leader cannot know. Dropping a queued frame when its step commits bounds the queue as well |
| Ignore excused machines' faults, and end the epoch if nothing commits for a while | Not built. No timer suits both steps of 3 ms and steps of an hour, and it would hide every hang from the simulator |
| **The leader alone leaves machines out, in each launch, and counts each attempt's gaps** | Kept. It has no timer of its own |

- A machine that has not answered an install, an epoch or an abort is *absent* from launches until it has. So those wait for one machine of each part. The price is that the first steps after an epoch may have no second machine.
- A machine that may have lost its part is left out of that installation for good, and the plan is repaired in the background. Installing its part again would be quicker when it returns, but its part has no second machine meanwhile, which is the greater risk.
- It is enough to give up one end of a broken link. We first thought of giving up both, which would have cost an epoch whenever a dead machine's peers had backups too.
- A machine is suspected after 0.5 s even though no step waits for it. Otherwise a recast could make it an owner, since a frozen machine reports no lateness.
- Silence counts towards a call's 30 s only if the silent machines and the gaps together leave a part bare.
- The leader keeps nothing for a sleeper. It is sent one ping and what it would be sent anyway, and loses its connection after 3 s.
- The watermark now goes to every machine of an idle job, and not only to holders. Senders' kept frames and laggards' runs go by nothing else.

## Disagreements

The slower host's frame may come after the commit, and waiting for it is waiting for the laggard. Stopping the open sessions is then not enough: a launcher would start the program again, on variables that may be wrong.
A mark in the log would need a way to clear it. **A rollback is durable already, and leaves a state that is right,** so the workspace goes back to its last checkpoint. If that has the step, the error says to restore an earlier one.

At first a save did not wait for comparisons, so a wrong step could be saved. It is now recorded only after a *hearing*: the machines of its steps are asked twice. One that has answered once sends no more of those steps, and one that has answered twice has reported what came meanwhile.
That waits a second at most, so a frozen machine cannot stop saves. In about 380 real disagreements, made by overwriting a file under its readers, no checkpoint had the step.
A result that is later than that can still be saved. A disagreement that the leader hears just before it dies, or that no receiver sees because the slower host dropped the step, is not acted on.

## What it gained

The longest time between two results, in ms, on ten quiet cores, with 24 towers on 12 compute machines. Each is one run of a debug build, with 4 s before the fault and 4 s after.

| Exchange | Calm, then SIGKILL | Calm, then SIGSTOP | Epochs |
|---|--:|--:|--:|
| Striped, no backups | 18, 26 | 22, **605** | 1 |
| Striped, backups | 12, 19 | 11, 13 | 0 |
| Flat, backups | 17, 24 | 20, 24 | 0 |
| Striped, pairs | 23, 12 | | 0 |

What is left after a kill comes 0.1 s later, so it is probably the change of plan.

## What the simulator found

The family `laggards` has pairs and backups under freezes, deaths, cancels and changing owners, and links whose senders drop stale frames. Its first 200 seeds had one hang: **a task that ran only a guest was not counted as part of the plan,**
so its restart went unnoticed, and the new task lacked the program. We had expected the first bug in the waking of backups. Another hang took about 3,500 seeds: **an abort went to an excused machine that was back, but not yet in the epoch.** It never answered, and the next plan that needed it waited for ever.
Two more seeds failed only because the family mixed crashes with a store that is spoilt for good, which is sound only without them.

After both fixes, 4,000 fresh seeds passed. `scripts/remove-rules` has eleven rules for backups, and each removal is noticed. Most are noticed rarely, so the family could aim its faults better.

| Rule removed | Seeds that fail, of 300 |
|---|--:|
| An attempt's gaps add up | 4 |
| A machine is absent until it has the plan and the epoch | 2 |
| One that may have lost its part stays out | 1 |
| A guest's tasks are in the plan | 1 |
| The watermark reaches every machine | 2 |
| No abort goes to a machine that is not in the epoch | 1 of 600, which included the seed that found it |
| Senders keep what a sleeping backup may need | 18 |
| A woken host tells its senders | 1 |
| A backup is woken even with no quorum | 3 |
| A process remembers which steps it has launched | 242 |
| A run that the watermark has passed is dropped | 72 |

The last went unnoticed in 1,200 seeds at first, since a plan's end clears its runs too. Simulated agents are now checked at each tick. Keeping only a late duplicate as if it were early still goes unnoticed, since the next watermark frees it.
The signal behind a check that feeds no write was not removed.

The family `hosts` aims better: the hosts of one part, owners and spares among them, stop in turn, run short of memory or miscompute. It checks that no step is saved whose hosts had disagreed. `pacing` has thin links, grants and packing, and found [one late save](bugs/save_behind_slow_steps_is_not_charged_for_a_failing_store.md).

| Rule removed | Seeds of `hosts` that fail |
|---|--:|
| Failures of a part's hosts add up | 10 of 300 |
| A save waits for its hearing | 2 of 600 |
| A host that lacks a committed step's registers says so | 1 of 600 |
| A spare also runs the steps whose registers it lacks | None of 1,500 |
| A step commits only once its registers have been sent | None of 400 |
| A post's registers go once no step can recall them | None of 500, of which some were of `laggards` |

**The last three are not shown to be needed,** and are not in the script. We guess that the first two of them only save an epoch, and the third only memory, neither of which the simulator counts for registers.

## Holders, which nothing covers

Once compute machines were covered, two of ten real parameter machines set the pace: 27.2 ms a step with them and 19.7 without. Their wakes were 0.5 to 1.1 ms late against a median of 0.02, for minutes. That makes no straggler, and no step 40% slower than usual.
A first policy added up what such a machine costs, and moved its shards once that equalled the cost of the move. [One account](one-account.md) has replaced it.
**No gain has been shown.** In one real run of 55 s on busy hosts it left two holders, in 3 and 10 s, and a levelling followed. Each of the three cost two epochs. Steps took 30 ms before, about 45 meanwhile and 31 after, with no run beside it to say what they
would have taken. Each later workspace then put shards on those machines and moved them at once, so new variables now keep off them.

A holder that *was* a straggler kept its shards in three ways, and each is mended.

1. The four seconds had to be lost in slow windows in a row. Real hosts stall in spells, so the count kept starting again. A quick window now forgives only half its own length.
2. A window counted only if it was slower by half of the worst lag. Behind a thin link a ping waits for many steps' data, so none did.
3. A machine that also flapped had no account at all. Giving every flapping machine one blamed it for its neighbour's lateness, which a test caught. It now has one if its lag has also been timed.

With a link cut from 400 to 20 Mbit/s, the step after 25 s then took 0.96 to 1.04 times the drained one in nine runs of nine, at a load of about 90. Before, the shards had left in time in five of nine. The three changes were not timed apart.

## Recasts

In turns on 60 real machines, median steps took 17.6 ms with `3369f216`, 17.5 with recasts and 17.1 without. So they were not the loss that we had feared, and no gain showed. Runs with a change of plan had pauses of 285 to 370 ms, so `44f60b73` timed each change's pause, and
rested 40 times as long. **We had cause and effect backwards:** a long stall brings on the recast. A forced change onto 25 fresh machines lost about 150 ms in all, and the rest was taken out again.
