# The promises, checked from outside: the fourteenth check

A model that wrote none of the product recorded what clients sent and got back at `18a7ecbb`, and read the code behind order, cancels, saves, drains and the masters' log.
It used [the thirteenth check](promise-check-13.md)'s recorder and checker, and added mixed releases, reset connections, failing disks and idle workspaces. Every node and client of a record
was a process of its own, under TLS. Two or three runs shared four cores of a busy machine. "Held" speaks only for the cases that were recorded.

**Four new bugs were found, all by reading.** Each showed in 2 runs of 2, and not without its trigger. Their fixes came later, and have [a record of their own](#the-record-on-the-fixes-of-the-core).

| Bug | Kind | Promises | In `dd8ab6c7` |
|---|---|---|---|
| A late copy of an operator's `drain --undo` or `allow` undoes a later call, so a machine that was called drained holds shards | Lost data | 33, 77, 240 | Yes |
| A cancelled key commits if its session has a second call under it, and the answer is lost | Wrong answer | 18, 23, 94 | No |
| A `share` that is sent again lets in a user whom a later one removed | Wrong answer | 72, 229 | Yes |
| The twin of a cancelled step gets `Unavailable`, though its session's next step has committed | Other | 24, 94 | Yes |

## The records

Each ends by recovering from the store alone, which counts as a fault. "Mixed" means that masters, agents and clients of `dd8ab6c7` ran beside new ones.

| Faults | Seed | Calls | Struck | Result |
|---|--:|--:|--:|---|
| Overlapping kills, freezes and cuts of nodes, clients and the store | 1402 | 14,608 | 66 | Held |
| Lost answers, reset connections and lost leaders, beside many named saves and cancels | 1405, 1414 | 28,139 | 153 | Held |
| One master's disk at a time hangs, crawls, fails or is full | 1406 | 37,573 | 26 | Held |
| The same, overlapping with kills and old disks | 1410 | 16,866 | 103 | Held |
| SIGTERM to one or two machines, also as the leader is lost, and drains. No workspace may lose a step | 1407 | 22,594 | 43 | Held |
| The same, with agents and some clients of `dd8ab6c7` | 1415 | 17,243 | 25 | Held |
| Single faults beside 600 idle workspaces | 1404 | 9,671 | 32 | Held |
| All masters restart, on their own, old or empty disks, on S3 | 1412 | 19,374 | 55 | Held, but for both of the checker's mistakes below |
| Older backups put back, and leaders lost | 1413 | 25,581 | 29 | No step was lost. Two named checkpoints that a put-back had erased stayed listed and could not be loaded |
| Mixed: single faults, cut links, and agents that change release both ways | 1401 | 24,251 | 53 | Held |
| Mixed: overlapping faults and old disks, on S3 | 1403 | 30,375 | 62 | **122 broke twice.** The checker also made its first mistake |
| Mixed: all three masters upgraded in turn, between cut links and single faults | 1408 | 23,708 | 51 | Held |
| Mixed: one zone at a time, with its master | 1409 | 29,491 | 28 | Held |
| Mixed: the store put back onto itself, while nodes fail | 1411 | 23,026 | 55 | Held |

In seed 1403, two named saves took in later steps across a change of leader. That is a known bug of `dd8ab6c7`, and its fix needs log version 12, which a cluster with an old master lacks.

**The checker's mistakes.** It expects a listed checkpoint to be in the store before its save has returned. And it does not allow for a write that was undone before its answer came, and was rightly told `StepsLost`.

## Other programs

| What ran | Result |
|---|---|
| Six sessions queued 1,015 saves among steps, new variables, drops, moves and reshards, through 91 faults. Each checkpoint was read from the store | Each had its step's values, and every variable that it should. See the first lead |
| Four jobs read Parquet files while one folder hung for 14, 41 and 112 s, among lost leaders, kills, freezes and SIGTERM | Steps on that folder failed within 8 s of being submitted. The others went on, and every row was counted once in each pass |
| 1,500 workspaces, 200 of them in use, lost a leader, all masters and a machine. With one copy, 1,500 had machines sent SIGTERM | No step failed or was lost. The longest pause was 5.4 s |
| A drop was sent again after its variable had been made anew and the masters' log lost | It was refused, and the new variable stayed |

## The promises

| Verdict | Promises |
|---|---|
| Broken by a program of its own | 18, 23, 24, 33, 72, 77, 94, 229, 240 |
| Broken in a record | 122 with an old master; 13 and 120 by put-backs, as the guides admit |
| Held wherever judged | 1 to 11, 14, 16, 17, 19 to 22, 27 to 32, 34 to 40, 42, 44, 47 to 49, 54, 57 to 60, 62 to 64, 68, 76, 82, 84, 95 to 97, 103, 121, 129 to 131, 144, 148, 172, 199 |
| Held in part | 12, 51, 56, 85, 137, 140, 241 and 247: the records met their cases, but had no rule of their own for them |
| Not judged | All others |

Large packets were not dropped, clocks did not jump, and no backup was put back on S3.

## Leads

| Seen | Lead |
|---|---|
| 14 times | A compile does not wait for its session's earlier `start_save(keep=)`, so that checkpoint can have a later variable, at its first value |
| Twice | `checkpoints()` lists a checkpoint before the store's manifest does, and `stepwise export` then says that there is none |
| Once | Making a workspace, two steps and a save took about five times as long with 3,000 workspaces as with 500 |
| Read | If compiling a step again is refused with `Overloaded` or `GraphError`, a step that is sent again gets that error, though it may have committed |
| Read | A late copy of a session's first `Open` could make a workspace again after its drop. `masters add` and `remove` have no guard against late copies either |
| Read | A step that is queued when another session ends its run still commits |

## The record on the fixes of the core

A model that wrote none of the fixes ran the same recorder and checker at `e64a14ec`, with 150 s of faults in each record. Up to five runs shared eight cores of a busy machine.
**No confirmed step or save was lost unannounced, and no answer was wrong.** Later commits were not run. They include `f79e1a62`, which changes when a reader that goes ahead gets its number.

| Faults | Seed | Calls | Struck | Result |
|---|--:|--:|--:|---|
| Overlapping kills, freezes and cuts of nodes, clients and the store | 1501 | 7,368 | 47 | Held |
| Kills of tasks, machines and leaders, among few steps and many saves | 1503 | 6,400 | 61 | Held |
| Single faults, with tables ten times as large and tasks of 96 MiB, on S3 | 1506 | 11,393 | 26 | Held |
| All masters restart, on their own, old or empty disks, on S3 | 1507 | 10,503 | 60 | Held |
| SIGTERM to one or two machines, also as the leader is lost, and drains | 1508 | 21,772 | 29 | Held |
| Lost answers, reset connections and lost leaders, among long steps | 1505 | 6,396 | 46 | 24 steps took over 30 s, and up to 38 s. All else held |
| Mixed, with one or more old masters: single faults and 456 cancelled steps | 1502 | 7,454 | 31 | Held |
| Mixed: overlapping faults and old disks, among long steps and cancels, on S3 | 1504 | 4,339 | 50 | Seven steps of one burst were told `StepsLost` after 35 s. All else held |

Those two records had steps that loop a million times or more, and a fault every few seconds. That is the likely cause of the late answers, but neither was run again without them.

Such records write nearly every shard between saves, so they seldom have one reloaded. A second program wrote its tables rarely, and kept their sums in a variable with two copies.
Four runs of it had 4,503 steps and 93 faults. All 3,008 exports, stored checkpoints, held snapshots and results of reading steps added up, and no step or read missed an earlier write.
One run had agents of `dd8ab6c7`. Another had tasks of 28 MiB, which moved pinned versions to disk.

| What else ran | Result |
|---|---|
| Six sessions queued 657 saves among new variables, drops, moves and reshards, through 37 faults | Each checkpoint had its step's values |
| A shard was lost after its last checkpoint's part had been damaged or deleted, or the store swapped for an older copy | Its reads raised `CheckpointError`, and gave no older value |
| The programs of this check's four bugs, and of eleven in launches, backups, copies, reloads and callbacks | Fourteen passed. A loop with a callback that was stopped just after a save still raised `ResultExpired` once on a new log. A later commit is meant to fix that |

One lead is left. With tasks of 28 MiB, up to 24 MB of it shards, a step that usually ran sometimes got `StepFailed` for `task_memory` within a second, while its user's other workspaces trained.
It needed no save and no fault. A program with one task did not show it.
