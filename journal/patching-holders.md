# Patching for new holders, and what still grows in planning

**Problem.** A [patch](patching-plans.md) covered only a lost machine that held no shard, in a step with no names in its constraints. A failover, a hand-over, a new standby and
a moved shard each had the whole plan lowered again while steps waited: 0.5 s at 4,800 tasks, and 6 s at 48,000. Planning itself also grew with the cluster.

## New holders

A failover is not a renaming. The lost machine's shards may go to several machines and to tasks with other indices. Their new homes have programs that still treat them as standbys, and
other machines still send the lost one their writes.

| Option | Why, or why not |
|---|---|
| Map each lost task to the task that has its shards | It is exact when all of a task's shards have one standby. But a table's shard and the dense variables beside it have their standbys chosen apart, so the main job would not qualify |
| Remove the sends to a lost standby from their programs | A transfer is named by the position of its receive, so every peer of an edited machine would be edited too |
| Send every read and write of a moved shard to its home and back | Simple, but a step that works on whole shards would move them |
| **Move single instructions, and carry tensors wherever that parts two of them** | One mechanism for a failover, a move and a pin |

`planner::patch` makes four edits. It drops the work of standbys that are no longer right, and leaves their receives, so that their senders need not know. It moves each shard's instructions to its
home, with the arithmetic beside them, and pinned operations to tasks that they name. It gives the lost machine's part to an heir, which is the new home of most of its shards, so that
usually little has to move. Last, it sends each standby that lacks a write the inputs of the home's. No receive changes its position, so only edited machines are sent programs: three of 60 in a
rehearsal with 1,920 tasks. A machine that has handed all its shards over is treated as lost, and then comes back as a standby.

Two limits of the old takeover had to go. Parameter machines are the inner nodes of the launch tree, so an heir may now have children. And they all use the same registers, so a takeover numbers those anew.

Such a plan is provisional, and a repair replaces it in the background. So a fault now costs two installations, where it cost a repair and one. The longest pause is shorter. We have not
shown that the time lost in all is, and at 480 tasks, where a repair takes 40 ms, it may not be.

A standby that a patch adds does none of the optimizer's arithmetic, so it is sent whole updates. We saw only on rereading that this could be gigabytes a step. A step that works on the whole of a shard of
over 16 MB therefore waits for a repair if that shard gains a standby.

Random trainers equal the serial run on plans that were patched up to four times, with holders lost, swapped, added and dropped at random: 3,000 seeds. The simulator's family `failovers` patches for new
homes 2.6 times in a seed, and 1,200 seeds passed at the first attempt. On real processes, a rehearsal of 480 tasks that lost a parameter machine and then its leader lost no step, and every row equalled the serial replay.

## Planning

A profile of the main job with two copies, at 4,800 tasks, was flat again. The forecasts took 18%, cutting the net into programs 16%, transfers 14%, placing the copies 10%, the model 9%, lowering 8%, and
bundling and memory 6% each. **Placing replicas and shards took under 1%.** So placing by classes of like machines, which we had meant to build, had nothing to gain but for the copies. Those looked at every task for every
shard, once for each form of exchange, and took 45% of all the time at 48,000 tasks. They now look at one task of each class, once.

The rest is the writing out of programs, which a search does once for each form. We looked for a way to choose the form without it.

| Option | Outcome |
|---|---|
| Choose on a small copy of the job, with 20 compute machines | The search would take a constant time, and then one plan would be written. We forecast both forms for 30 jobs on 70 to 500 compute machines, and for their small copies. The copy chose wrongly for five, and its choices were 1, 2, 7, 10 and 45% slower. Relays and the limit on owners come in only at full size. A slower step for the whole night is a bad price for half a second in the background, so we did not build it |
| Lower one tower for each machine, and copy it | Tasks have 67% of the instructions at 4,800 tasks on 150 machines, and 57% on 960. The rest are the agents', mostly for frames, which grow faster than the machines. So it would gain a factor of three at most, and every pass would have to know of it. Not built |
| Have each agent write its own part | This alone would end the growth. But a message's round, an instruction's urgency and the position of a receive each depend on the whole net, so it means new passes for lowering and partitioning. Not built |
| **Write out on several threads, and do less twice** | Built. The work is sorted by urgency once and not three times, and transfers keep no table of all copies. The memory check, bundling, the model, the two simulations of a forecast and the cutting run side by side |

The plans and their forecasts are the same as before to the bit, at all four sizes below. The leader's own thread also no longer copies a plan to install it, which was about 25 ms at 1,920 tasks.

## Figures

Processor time with all the work on one core, in three runs of `report_growth` each, on a very busy box. *Before* is `bf4919d`, which has the new patches and the old planner.

| Tasks | Machines | First plan, before | After | Search, before | After | Repair, before | After |
|---|---|---|---|---|---|---|---|
| 480 | 60 | 0.44 to 0.51 s | 0.35 to 0.48 s | 0.41 to 0.53 s | 0.36 to 0.40 s | 49 to 55 ms | 36 to 42 ms |
| 4,800 | 150 | 1.6 s | 0.9 to 1.2 s | 1.2 to 1.3 s | 1.0 to 1.1 s | 0.52 to 0.57 s | 0.40 to 0.42 s |
| 4,800 | 960 | 2.3 to 2.4 s | 1.7 to 2.0 s | 2.1 to 2.2 s | 1.6 to 1.8 s | 0.81 to 0.88 s | 0.58 to 0.60 s |
| 48,000 | 1,001 | 46 to 48 s | 11 to 12 s | 14 to 15 s | 12 s | 5.9 to 6.2 s | 3.8 to 4.1 s |

The box was too busy to say what the threads gain. Steps waited for a repair, in the table above, where they now wait for one of these patches:

| Tasks | Machines | A compute machine | A parameter machine | A hand-over |
|---|---|---|---|---|
| 480 | 60 | 0.4 to 0.6 ms | 0.3 to 0.4 ms | 0.4 to 0.5 ms |
| 4,800 | 150 | 1.2 to 1.7 ms | 1.9 to 2.1 ms | 2.8 to 2.9 ms |
| 4,800 | 960 | 1.1 ms | 1.0 to 1.2 ms | 1.2 to 1.3 ms |
| 48,000 | 1,001 | 5.2 to 5.5 ms | 5.1 to 5.3 ms | 6.5 to 6.8 ms |

## Left undone

- **A first plan, a search and a repair still take time in proportion to the plan.** They are off the leader's thread, and no lost machine or copy waits for them.
- A cut link, a cut shard, a slow compute machine, and a fault in the moment after a new leader has inherited its plan, are still repaired.
- Around each patch the leader lists the cluster's tasks twice, and sends each machine one small message. It also encodes each whole plan on its own thread.
- None of this has run on real machines.
