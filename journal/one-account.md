# One account of lost time

**Problem.** With [backups](laggards.md), two things still set the pace on 60 real machines: owners that turn bad, and parameter machines whose hosts stall. The leader judged both by how late a host wakes, which takes seconds to move and says nothing of
whether a step cared. Seven policies each kept their own count of it.

## What is measured

Each agent charges a sender with the time by which its transfer came after half of its fan-in, and after the step before had ended there (`agent/waits`). The sums go in heartbeats, and the leader forgets them in a second or 20 steps (`health/waits`).

| Option | Verdict |
|---|---|
| Trace steps, and walk the critical path | Not built. It is exact, but one trace is one sample of a bursty thing |
| Time from launch to each machine's report | Not built. Whoever waits for a late machine looks as late, and most machines report nothing |
| **Lateness within a fan-in** | Kept. A machine that is held up holds all its receivers up alike, so blame does not spread. A plan with no fan-in falls back on wakes |

Steps also wait for a machine that has more to do, and no other would do better. So a wait counts only as far as that host's stalls explain it, and only from a tenth of a step.

## What follows from it

Each machine and link has one account (`health/accounts`). Each remedy has a price, and is applied when the account reaches it (`health/remedies`).

| Remedy | Price |
|---|---|
| Other owners or workers | A change of plan, of 5 ms for each machine |
| A straggler is avoided | One such change, or three for a mild lag. That is charged at most twice what steps were seen to wait |
| A holder is vacated | 0.5 s, and a second for each 0.8 GB |

`stragglers`, `probation`, `stutters` and `stalling` have gone, but **the code is no shorter**. `trials` remains, with a second account that goes by the steps' pace: it judges whether a hand-over or a detour helped, which waits for one machine cannot say.
`outages` counts failures, not time, and `penalty` is the doubling that all share.

## What it gained

On one box, with 16 machines on three cores, a stalled owner was replaced within a second. A stalled holder was empty in 2.7 s, with a pause of 44 ms.
An owner with a spare was at first never replaced: the forecast expected the spare to hide all but 3% of a loss that was 40%. A recast now also counts the measured waits that the forecast cannot see.

**On 60 real machines no gain has been shown.** These are runs of 20 s in two turns, in ms a step.

| Build | First | Second |
|---|--:|--:|
| Before spares and the account | 24.7 | 24.2 |
| With both | 24.0 | 27.4 |
| Holders stay | 34.8 | 35.1 |
| Holders stay, and waits choose no owners | 23.3 | 23.7 |

The third row probably met worse hosts. The logs showed four mistakes, whose fixes came after these runs.

1. We had priced a move at 4 GB for a lost second. A stalling machine sent its 0.8 GB in 9 to 16 s, so the moves ended with the runs.
2. A move that met a save took a third epoch and paused for 0.65 s, against 0.32 s. It now waits up to 40 s for the save.
3. A worker whose backup came first was charged half a step, which blamed steady machines. Only an owner is now.
4. A holder's waits swing between 0.1 and 12 ms from one heartbeat to the next, and plans followed the small ones.

**A holder's leaving still takes two epochs,** about 20 ms apart, however many leave together. The pause is the last pass of the copy, which steps must wait for. To have none, the new home would have to follow as a standby does, and take over between two steps.
