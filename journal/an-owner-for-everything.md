# An owner for the last shared resources

Two attacks had left a list of things that any user could take without limit. This entry closes most of it, and then looks for what a hostile crowd
takes from a job of high priority.

## Tombstones

Each dropped workspace left a file for good, and every save and every new leader listed them all. A tombstone has two uses: it outranks a manifest that
lands late, and its serial number shows an old log to be old.

| Option | Why not |
|---|---|
| A limit on each user's drops | Nothing could give it back, so an honest user would reach it in the end |
| Deleting tombstones after a day | No decision about safety may depend on time |
| Deleting one at once if all its workspace's writes were answered | The store's client hedges and retries, so an answered write may still have a twin on its way |
| Listing only the stems that the log knows | That was the earlier fix. The store still grew, and a new leader still listed it all |

So one *range tombstone* names the workspaces that exist, and drops every other whose manifests are all older than it. It is written under the fence like any manifest, and
once it counts, the tombstones before it are deleted. It has a higher serial number than they had, so it keeps both uses. It names folders, and not stems,
or a new workspace of an old name would let the old one's late manifest through. Workspaces that are too damaged to read are named by their stems.

The price is that a workspace which an operator copies into the store looks like a late manifest. The leader therefore ignores it with a warning, and deletes nothing. Half of the
simulator's scenarios compact after every drop. The fence's model has one workspace, in which a range tombstone is just another tombstone, so it was not extended.

## The store's bandwidth

Users divided the chores that may begin, so one that had begun kept its bandwidth to the end. Pausing chores would have needed a case each for saves, loads, imports, reshards and uploads.
They all pass one of two queues on their way to the store, so the leader now tells those how many parts a workspace may have on their way. Below one, the queue rests between parts.
The share is a lease of a second, so no leader has to take one back, and nothing is sent while a user has the store alone. It assumes that a store serves all requests alike.

A task also ran one large save at a time, for all users together. A slowed save at the head would then have held up the one that it was slowed for. It is now one for each user.

An S3 server was held to 30 MB/s by a proxy, on a busy machine. One user was saving 1.6 GB from eight tasks when a user of high priority saved 48 MiB, twice.

| That save took | Alone | Beside the large one |
|---|---|---|
| Before | 2.8 s, 2.5 s | 19.5 s, 21.6 s |
| After | 3.0 s, 2.6 s | 3.7 s, 3.7 s |

Shares among equals, and those of loads and uploads, have only unit tests of the parts that they have in common with this.

## Memory and disk

Charging a save's buffers to the task's limit would have failed the steps of a job whose shards fill its tasks, whenever it saved. So buffers have an allowance beside the limit, as parts being read
do, and count only when a culprit is chosen. The first rule for arriving programs, room for twice their size, was wrong: most of a large program is instructions, which are sixteen times smaller as a
message. It refused a step that fits.

Tasks on one machine share a disk and know nothing of each other, so a fixed share for each was no use. A user's spills must instead leave free a quarter of what they take, as a switch's dynamic
thresholds do. That needs only the free space, which every process can ask for.

Slicing within a row would have put a second offset into the undo log, snapshots, saves and streams. A row of over 64 MiB cannot be read in one message anyway, so it became a limit.

## Cancels

Stopping a kernel from outside would cover them all, and we found no sound way. A signal that leaves the thread skips its destructors and may hold the allocator's lock, and a process for each kernel
would have to map the shards. So kernels still look for themselves, through one set of iterators, and one test holds every operation to it: it takes the random calls of the other tests, makes one axis long,
and requires that a cancelled call does not finish. It found thin matrix products, which reading had missed. It cannot see a second pass that never looks, so a measurement beside it cancels calls part of the way through.
With an axis of 32 million, on a busy machine, the longest that any ran on was 63 ms, in calls of up to 14 s. What the checks cost small tensors was not timed on a quiet machine.
The exchange's actions use the same iterators, and are not under that test.

Reading those actions showed that their hash tables had fixed hashes. A million ids chosen to collide count as 8 ms of work, and would have kept a task's own thread for many minutes. Ids are now mixed with a secret of the
process. That attack was reasoned out and not run.

## The hostile crowd

Three builds were timed in turn on a quiet machine of 32 cores, while the processor time of each kind of process was sampled. The job's rate followed the cores that its own agents and tasks got,
19 to 21 in the crowd. So every core that anyone else uses costs it several percent, even in the idle scheduling class, probably because two logical processors share a core.

| Build | Kept | Steps a minute in the crowd | Small jobs' steps a second, and p99 | Cores for long kernels; for planners and the like |
|---|---|---|---|---|
| As it was | 76%, 78%, and 90% in a run whose first seconds were slow | 2,095, 2,140, 1,875 | 400; 0.19 s | 1.0; 1.4 |
| Outranked threads rest when they are kept waiting, and 200 outranked steps a second | 77%, 83%, 79% | 2,235, 2,315, 2,270 | 185; 0.34 s | 0.3; 0.7 |
| That, with 100 a second | 84%, 82%, 82% | 2,360, 2,270, 2,255 | 95; 0.64 s | 0.3; 0.7 |

The last stays, since it alone met 80% in every run. Its gain over the second, which is `ce5cb6c`, is no larger than the runs differ, and it doubles the small jobs' wait. Resting and spacing were not timed apart.
A thread rests in proportion to how long it was kept waiting, and not by a fixed factor, so that a planner on a master's own idle machine loses nothing.

The old rule let any workspace go after 0.1 s, so what a crowd cost grew with its size. The rest of the loss is 1.5 cores for the attackers' own processes, 0.3 for the users', and 1.0 for the masters' threads.
A profile of those on a busy machine put a sixth in key exchanges over P-384, which the attacker's TLS library chose, and which any stranger could. That curve is no longer offered. The crowd was not timed again afterwards.

We had guessed that ticks over hundreds of idle workspaces were the leader's load. 128 of them cost 0.02 of a core.
