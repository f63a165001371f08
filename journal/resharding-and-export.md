# Resharding, and export

Both rest on one choice: a part is named by its rows, and not by its shard. Whoever wants some rows lays the parts that
concern them over each other, however many shards wrote them.

## Resharding: three designs

**A rollback that loses nothing** (`09c9da4`). It was first sketched as a change of its own, with new versions, pins and
reads to get right. A rollback already loads every shard from parts, so the client saved, and the leader changed the
count and rolled back. The wrong guess was that a save which is acknowledged can be loaded. An ordinary save rests on
older parts, and if one of those was damaged, resharding threw away the only good copy.

**The same, after a full save** (`9b00d82`). That left two holes. Nothing read the new parts before the old shards
went, and it was the client that chose to save in full, so the leader could not know. A test that pauses one shard
during the save and deletes another's new part showed the first: every read of the table then failed.

**The new shards load beside the old.** This is the present design. Two others were considered and not built:

- Reading the parts back, and then rolling back as before. It needs no more memory. But it reads everything twice, and
  a part that is lost between the two readings still costs the live state.
- Streaming rows from task to task, as [copies](streaming-a-shard.md) are made. It needs no store and would let
  writers go on, but a stream has one source, and a new shard may have many.

The leader saves, begins an epoch, and has each future holder load a *successor*, which the task sets aside. When all
have loaded, and the variable is still at the version that was saved, the log records the checkpoint and the new
holders, and the epoch ends. Tasks need no order to swap. The next epoch names each shard's version anyway, and a task
puts a successor to use if it is the one named, and otherwise drops it. A new leader thus finishes or forgets a
reshard without knowing that there was one.

The successors' version is the new epoch with the old ticket. The epoch makes it unique, and the ticket keeps the pins
of waiting saves and reads true. No other variable is loaded again, and there is no new generation.

What it costs:

- Room for the variable twice. Without that it is refused, and `restore(..., shards=)` is the way. That is now one
  request, and gives up the live shards because it was asked to.
- Any new epoch starts the loading again. A request gives up 12 s after the first such interruption, at the next one.
- The other variables' new parts are not read back, just as after any save. Their live shards stay.
- A successor whose task dies just as the old shards go is loaded from the store again. With one copy, that and a part
  lost since its reading cost the variable, as they would a moment after any save.

`stepwise simulate --reshards` adds clients that reshard to the other kinds of seed. In about a third of them the store
spoils parts for good, and no other fault calls for a load, so any reliance on the store shows as a stall. The first
25,000 seeds had 91,208 reshards and 131,811 faults, and no violation. Its trainers keep one step in flight each, since
a step refused for its number of shards fails alone and later ones would pass it.

`scripts/remove-rules` shows that those seeds have teeth. Of 2,000, 200 fail if a failed load is ignored, and 785 if a
write during the reshard is. Only one fails if a new leader makes tasks drop their successors, so that rule has
[seeds of its own](simulation.md#teeth).

## Export

There are two ways, since they have different sources. `stepwise export` reads a checkpoint from the store and needs no
cluster. It keeps four parts in flight and writes each at its place in the file. `session.export` gives the present
state, from a snapshot, and passes through the leader. For a variable of 4.3 GB, on a loaded machine, they took 5.0 s
and 9.1 s ([the figures](../docs/checkpoints.md#figures)). Both write the safetensors header themselves and then stream,
so memory does not grow with the variable. No other design was measured.
