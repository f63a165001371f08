# A second attack on a shared cluster

Since [the first attack](attack-on-a-shared-cluster.md), links had gained lanes, large writes had been sliced and could spill, and the leader had begun to
audit the store. Someone who wrote none of it read the code and attacked it at `c856123`, fixed what they could, and ran every attack again at `c57fcb2`.

Each attack had a new cluster under TLS, with three masters, four machines and tasks of 1 GiB. The victim had a high priority and two copies, and ran one step
every 20 ms. From the second round on it also saved every second. The box was very busy, with a load of 30 to 80 on 32 cores. With no attack the longest pause
was 0.02 s before and 0.05 s after. Each figure is from one run. `tests/cluster/test_floods.py` repeats most of the attacks at a smaller size.

## What got through

Every request here was within the limits. A leader that stalls is deposed, and the client then sends the same request to the next, so one request could
depose five leaders.

| Attack | Before | The fix | Longest pause after |
|---|---|---|---|
| Queue thousands of requests for history or for the list of variables, or 3,000 drops, behind an endless step, and cancel it | The leader passed 3.4 to 4.8 GB, and the attack was stopped | Each user's barriers may do so much work in a tick, and four of a session's are in the order at once | 0.19 s, in 106 MiB |
| Look up 8,000 variables by ids that pass through 240 functions | 9.3 s, and five elections | The leader works out only so many ids for a whole step | 0.13 s |
| Update, save and move 30,000 variables | 8.3 s, five elections, and in a later run an error for the victim | The catalog has an index of names, and other searches of lists became lookups | 0.97 s |
| Compile 1,500 small steps behind a large one, beside 30,000 variables | 6.8 s | That index, and a bound on how much of the queue is looked at each time | 0.25 s |
| Start 15,000 variables from a checkpoint | 15 s, and nine elections | Checkpoints and imports have indexes too | 0.14 s |
| Ask 200 times to move 30,000 shards | 6.4 s | Waiting moves are counted in shards, and 1,024 shards are copied at once | 0.43 s |
| Read 30,000 shards 500 times at once | 5.5 s, and the leader was lost | Reads begin while those before them concern under 2,048 shards | 0.11 s |
| Reshard 16,000 variables | 3.3 s, and a task was taken for frozen | A reshard gives a task 512 loads at a time, as other loads do | 0.41 s |
| Place variables on a list of 1.5 million tasks | 10 s, fourteen elections, 2.8 GB | The list counts in `record_bytes` | Refused |
| Give operations lines of 12 to 20 MB, and ask for a trace or for the plans | 1.9 s, an election, 2.9 GB | A line keeps its last 512 bytes, and traces and lists of plans stop at a size | 0.04 s |
| Read an old version 300 times behind a staged scatter of 18 million rows | 12 s | Such reads get a quarter of the task's time | 0.08 s; 0.41 s at worst |
| Move three shards of 600 MiB to one task at once | The task held 1.8 GB | Room is checked again as each copy begins | One is moved |
| Hold 800,000 tensors of just under 4 KiB | The task held 3.9 GB | Small tensors are sampled | The steps fail at 1.0 GB |
| Pin a snapshot before each spilled write | 4.4 GB of disk, and growing | A user may spill four times the task's memory | The write fails at 3.8 GB |

In the last round no node died, no leader was deposed, and the victim lost no step and got no error. The rows for imports, the reshard and old versions were found
in later rounds, on builds that had the earlier fixes. The indexes, the bound on compiles and the reshard's pacing change only how long things take, so no test pins them.

## What held

The first attack's tests, and its two leftovers. Feeds and fetches of 60 MiB in fourteen workspaces, and transfers of up to 320 MB in twenty-four, with cancels. Scatters
of 20 million rows, 700 failing steps beside 30,000 shards, a hundred sessions, a hundred workspaces that save without a rest, a graph of 240,000 operations,
and manifests of 32 MB. A user's certificate opened only the masters' port for clients and the agents' port for uploads, and a stranger opened nothing.
About 3,200 recorded sessions with some bytes changed to extreme values crashed nothing, though that is a small sample. Reading the code showed no way to another's data.

## Choices

- **Counting work, and not timing it.** The master already charges a user for the time that a request takes as it arrives. A request that waits escapes that, and
  thousands then fall due in one call. The coordinator has no clock of its own, so it counts shards and bytes. A workspace of 30,000 shards now gets about three
  barriers a second, one of 800 about a hundred, and a small one thousands.
- **Sampling small tensors, and not counting each.** Counting takes several atomic operations for every tensor. A sample takes a multiplication, and is right on
  average to within a few megabytes. Its effect on the speed of steps has not been measured.

## Wrong guesses

One slow read between any two steps seemed enough, and still paused the victim for 7.6 s. The likely cause is that a task takes in only a buffer's worth of messages in each turn,
so that the victim's waited behind the attacker's. Bounding the list of plans by `compiled_bytes` did not help either, until the lines themselves were bounded.

## A spilled write in slices

The attack left one long pause. A spilled write was laid down in one piece, which paused the victim for 1.9 s with a shard of 800 MiB, and for 7.6 s with one of
3 GiB. Slices needed an old version that is partly on disk. The undo log now has such an entry: a file, and how many of its first rows count. A whole write
swaps rows with the file in order. A write of some rows copies the shard to the file in order, and only then scatters. An undo copies rows back from the end.
So one number says where every old row is, and reads, saves, folds and new epochs treat it as they do [any sliced write](bulk-data-and-neighbours.md).

Freeing a file of 3 GiB took 0.6 s in a test apart from the engine, so a large one is now freed on a thread of its own.

| The victim's longest pause, on a box with a load of 60 to 75 | Before | After |
|---|---|---|
| Whole and partial writes to 800 MiB | 1.13 s, 0.80 s | 0.11 s, 0.09 s |
| A write of 500 MiB to 3 GiB | 7.16 s | 0.14 s |
| Writes to 800 MiB, cancelled part of the way through | Not run | 0.13 s, 0.08 s |

A rollback to a pinned version that such a write had put on disk still copied it back in one piece, which paused the victim for 0.56 s at 3 GiB. The shard is
now loaded instead, and the pause is 0.13 s.

Ten cancels each ended within 0.25 s, and the rows that we sampled afterwards were the old ones. The shard's tests read, save, stream and undo at every
slice. A slice is at least one row, and we did not measure rows of the largest size, 256 MB.

## What is left

- **Every save waits for a listing of all manifests,** and each dropped workspace leaves one for good. One user made and dropped 5,900 workspaces in 35 s, and the
  victim's slowest save took 1.4 s in place of 0.08 s. How much of that was the listing was not measured, but nothing bounds it.
  [A later change](an-owner-for-everything.md#tombstones) overtakes this point, and the same entry limits the size of a row.
