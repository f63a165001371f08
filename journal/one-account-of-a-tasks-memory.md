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

## A choice for speed falls back

Four rules give work to the tasks that hold variables because that is quicker: routing, sums over replicas, products, and taking rows from frames. Two asked for free memory, each by its own formula, and two did not.
To give those two formulas as well was the suggested fix. But each formula sees one exchange, and several tables share a task.

So the planner counts a draft twice. The sizes that are certain decide whether it is refused, as before. The expected sizes, which are the fed shapes and the guesses, decide whether it is drafted again with
`Holders::OnlyHold`. The draft that passes the tasks' free memory by less is taken. A step that runs short all the same is shown less of its task, and so comes to the same choice.
