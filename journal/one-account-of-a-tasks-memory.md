# One account of a task's memory

Eleven bugs had a step that had run, or that 0.2 ran, fail for memory. Each part of the system had its own idea of what a task held.

## Pinned versions give way

A save or a read pins a version. Only full chunks of listed rows could be spilled, and only 256 KiB or more of one shard. A whole old value, small shards and a
snapshot's own lists stayed in memory, and the leader blamed the step that then lacked room.

| Option | Why not |
|---|---|
| The step waits until the pins have gone | A save waits for its store, and a read for its client. Training must go on while the store is away |
| Spill small pieces, many shards to a file | A partly filled chunk comes back at its next row, so files pile up. The lists of rows still stay, and for narrow rows those are half of the memory |
| Spill everything as soon as it is pinned | It copies whole tables on tasks that have room |
| **Evict: write the whole pinned version to a file, once a step has lacked room** | Chosen. One mechanism covers dense, small and sparse shards, and an evicted version never takes memory again |

A refusal says whether the step would have fitted but for pinned versions (`Shortage::is_behind_pins`). The task then keeps twice what was asked for free for that user, for ten minutes.
One refusal shows only part of a step's need, and the doubling reaches a whole task within the leader's five tries. Rows are spilled first, and then the versions that free the most for each byte written.
The copying takes that user's turns, 4 MiB at a time, so other users' steps go on. If the disk has no room either, the step raises `Unavailable` and is not blamed.

An evicted version is no restore point, so a rollback to it loads the shard. If a save begins from it, that save writes all of the shard's rows.

## Replaced values give way last

A step's whole updates keep the values that they replace until it commits. The planner does not refuse a step for those, and how many are held beside its tensors depends on the order of work. So a step that only just fitted could fail at any later run.

| Option | Why not |
|---|---|
| The planner refuses a step that would not fit in the worst order | It refuses models that run today |
| A task spills them whenever it is short | It cannot tell when that is the last resort. Steps that only need to run singly, or on another plan, would go at the disk's speed |
| Only a step that has run before may spill | Once they were [counted in full](bugs/replaced_values_hide_behind_loaded_shards.md), first runs that `dd8ab6c7` accepts would have been refused |
| **The leader allows it, after the lone tries and the new plans have failed** (`Launch::may_spill`) | Chosen. The values then count as pinned, so the same refusals, wants and slices move them, and only on the tasks that lack room |

A dense value on disk is what a spilled write leaves, so undos, reads and folds needed nothing new. Sparse shards were left out at first. A job with a delay of 16 then failed where it had run, since each step replaces all of its stages.
A step whose own values overflow the disk is still blamed. The first version called that `Unavailable`, as it does for a save's.

## A choice for speed falls back

Four rules give work to the tasks that hold variables because that is quicker: routing, sums over replicas, products, and taking rows from frames. Two asked for free memory, each by its own formula, and two did not.
To give those two formulas as well was the suggested fix. But each formula sees one exchange, and several tables share a task.

So the planner counts a draft twice. The sizes that are certain decide whether it is refused, as before. The expected sizes, which are the fed shapes and the guesses, decide whether it is drafted again with
`Holders::OnlyHold`. The draft that passes the tasks' free memory by less is taken. A step that runs short all the same is shown less of its task, and so comes to the same choice.

## Pending gradients

A table's pending gradients are sparse variables. They counted as at most 1 MiB a shard whatever they held, and as whole tables in a fork.

| Option | Why not |
|---|---|
| Reserve the batch times the delay | Batches are often open, and a copy from a checkpoint has no batch |
| Keep tasks' reports beside the ledger, in the leader | About 25 places ask a declaration for a shard's size, and so does the planner. A new leader would not know the size of a shard whose task is gone |
| One figure for each variable, that of its largest shard | Ids are skewed, so a quota would count up to its number of shards too much |
| **Bytes by ranges of rows, in the variable** (`graph::Occupancy`) | Chosen. `Variable::shard_bytes` is the one place that says what a shard takes. Ranges outlast cuts and reshards, and a checkpoint's parts give the same form |

A task reports a shard that has grown by a sixteenth, has shrunk to a quarter or has emptied, so steady training writes no records. The store does not have the figure. After the log is lost it is known again once the shards have been loaded.

## Shards leave room for steps

What a step needed was reserved only against other users, only while its plan was installed, and only for tensors of fixed size. A repair is placed just when the plan is not installed.
Now it stands while the step is compiled, and goes by the shapes that it has been fed (`sharing/tenants/step_room.rs`).

A new copy also brings work, since a standby repeats each write. Three ways to allow for that were weighed.

- **Drop standbys when a step is refused.** That is exact. But any step that was too large would then cost a model its second copies, with no fault at all.
- **Leave each task its own need and that of the copy's source.** A task that came back empty would never be given again what it had held.
- **Divide a plan's need into a part for each written copy and a rest.** Chosen. Each part is the write's input and what it replaces, scaled down until the parts fit each task's free memory. So a like task can always take the same copies.
  They were first scaled to the planner's peak. That let 15 of 18 dense layers onto a task that runs 13, since gradients arrive sooner than the planner's order has them.
  Even 13 failed once in three runs when their order changed. So a copy first looks for a task, of either kind, that has room for the unscaled parts.

A workspace's largest former step is kept as a preference, or its copies would take tomorrow's room as soon as tonight's job had ended. A new leader knows no step until that is compiled again.

## What the generated test showed

`tests/cluster/test_generated_tight_tasks.py` makes a table as large as will run, and trains through saves, reads, a drain and a repair. `dd8ab6c7` fails 5 of its first 6 seeds, and the first 21 pass now.
Seeds 30 to 139 showed three more: [resumed copies](bugs/resumed_copies_and_repairs_together_take_a_steps_room.md), [standbys that become homes](bugs/step_that_has_run_is_refused_once_standbys_are_homes.md), and [a refusal that stood too long](bugs/delayed_dense_step_that_only_just_fits_is_refused_when_planned_again.md).

## What stays outside the account

- **Parts in transit, marks of changed rows and the answers to reads** have allowances of their own beside the limit, which `SECURITY.md` states. That is [an open bug](bugs/saves_and_reads_take_a_full_task_past_its_memory.md).
  To count them inside would refuse the loads and saves of a full task, which are what keep its data. To set room aside for them would refuse models that run today. Each is bounded, so it costs a margin and fails no neighbour that has one.
- **Pauses of about a second,** for a plan near the limits, a large rollback or one huge batch, are of time and not of memory. Each is one call that cannot stop half way, and slicing it is a redesign of its own. They lose nothing, and are far within the 30 s of any promise.
- **A request that makes the kernel kill a leader** [stays open](bugs/request_that_kills_a_master_at_once_is_not_traced.md). Each way to trace it would also blame honest users for other kills.
