# Dividing the coordinator

**The problem.** `Workspace` was one struct with 24 fields and 220 methods, in 33 files. Its folders looked like modules, but any method could
change any field. The list of running steps was touched in 25 files, and `shards`, `plans`, `steps` and `faults` all imported each other. To know
what could end an epoch, one had to read all of it.

**First, a way to know that nothing changes.** `./run simulate --hashes` prints one hash for each seed. It covers the time and the node of every
event, and the encoded bytes of every message and log record. An encoding holds no names, so a rename changes no hash, but two messages that swap
places do. As a trial, one call was removed, which appoints witnesses in the same record as a change of holders. That broke no promise in 1,600
seeds, and changed 103 of their hashes.

**The options.** They were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Give each folder a struct of references to all the others | It is the same object under another name |
| Have the parts post events to a queue, which `Workspace` drains | An epoch would end later than the decision that ends it. That changes the order of the log's records, so the hashes could not have shown that nothing else changed |
| Have every part return a list of edits, and never touch the ledger | Much of the code makes an edit and then reads its result, such as a serial number or a variable's id. Each such function would have to be cut in two |
| **Layers.** A part may be lent those below it, and returns a value to reach those above | Chosen |

So edits and effects are not literally returned. They are left in the `Context`, which applies an edit to the leader's copy of the ledger at once and
holds each effect until that is durable, as `durability` already did. What is returned is whatever concerns another part: an `Interruption`, the
`Findings` of an inventory, a `CommittedStep`, a `Voided` save.

**What had to move for the imports to run one way.**

- `faults` had no state of its own, and is gone. What a fault does to steps is in `steps`. Ending an epoch and rolling back touch every part, so they
  are wiring, in `workspace/recovery`.
- A session's compiled steps now belong to `Plans`, which had been reading the sessions to learn with whose rights it may create a variable.
- A reshard was a save that called the shards, which called the saves. Now `Snapshots` stops at a written reshard and returns it.
- Three parts draw on the same limits. Each is given a `Budget`, which is a copy of what the workspace has taken.
- Telling a machine of the epoch used to end a broken epoch first, and so everything that gave out a chore could abort every step. But only an input
  or a tick ever breaks an epoch, and `advance` begins by ending it. The check is now made only by the two callers that can run outside `advance`, and
  an assertion at the end of `advance` keeps that true.

**Before and after,** at `1affc38` and `fb6b26b`.

| | Before | After |
|---|---|---|
| Fields of `Workspace` | 24 | 9 |
| Its methods | 220, in 33 files | 67, in 6 files |
| Lines in those methods | 4,021 | 954 |
| Methods of `Steps`, `Shards`, `Plans`, `Snapshots`, `Monitor` | | 95, 70, 54, 50, 18 |
| Files that touch the order of running steps | 25 | 10, all in `steps` |
| Files at the top of the crate | 24 | 6 |
| Lines in the crate's `src`, without its folder of tests | 16,441 | 17,844 |

The crate grew by 9%. That is the price of saying what each part needs and gives back: longer signatures, types for the results, and accessors.

**Tickets and numbers.** `StepId` became `Ticket` and `StepNumber` in every crate. The compiler found only two places where one becomes the other, and
both are meant: a new or recovered workspace, and a rollback that skips numbers, each raise the ticket to the highest number. So the shared type had
hidden no bug. A step is a `SubmittedStep` from its arrival to its commit, and each launch of it is an `Attempt`. The ledger's 198 public items that had
no comment now have one.

**The evidence.** The hashes of 3,200 seeds, taken from every family in turn, were equal across the division. Those of 1,600 were equal across the split of the
types, and again across the later renames. The simulator has no users, asks for no traces and shows no dashboard, so those paths rest on the
coordinator's own tests and the tests on real processes.

**A wrong guess.** The plan was to land one folder at a time, to keep conflicts with other work small. But each folder's new interface depended on where the
others ended up, and five landings would have meant five rebases for every change in progress. It landed in one commit, with the files' names kept so that
git could follow other edits into them.

**What is left.** The `Context` is still one struct with public fields, on which `cluster`, `health` and `sharing` define their methods, so they form one layer
and import each other. It also holds the pieces of `durability` that all workspaces share, which is the one exception in `tests/layers.rs`. `Steps` and `Shards` are large, and
each could be divided again in the same way.
