# Making a new copy of a shard that is being trained

**Problem.** A rebuild, a move and a drain all need an exact copy of up to 15 GB on another task, while steps keep
writing it, without the leader or the store carrying the bytes.

**Options** (chosen by reasoning; only the second was built).

1. *Join first.* Put the empty copy in the plan at once, stream a pinned version under the new writes, and remember
   which rows are newer. But most writes are additions, which mean nothing without the old row, and floats do not
   let them be summed for later. The home would have to send values and not gradients, under a plan of its own, and
   hold a pin's worth of old rows for the whole stream.
2. *Catch up first.* Send the newest rows, and mark each row that changes (or is undone) after it was sent. Sweep
   again until a sweep is short. Then hold steps, sweep once more, and put the copy in the plan.

The second needs one bit a row and no pin, and a half-made copy is not a shard, so nothing can read it. Its safety
does not rest on the leader's timing: the sender says which version the receiver equals when no row is marked, and the
receiver becomes a shard only if that is the version asked for. The price is a pause, which the new plan needed anyway.
For a 15 GB shard under training it was at most 0.09 s, at the end of a stream of 56 s; for a machine's 50 MB shards,
at most 0.35 s. A variable that is rewritten whole in every step never catches up, and is sent once more in the pause.

A stream has one piece (256 KB to 2 MB) on its way at a time, so that it never queues much ahead of a step's transfers.
That makes it as slow as the round trip: on a box with a load average near 200, a full-size rebuild took 16 s. It has since been given [a window](parcels.md#streams-and-their-throttle).

A move is the same stream, then a record that makes the new copy the home once it has answered a roll call, and then
one that drops the old. A drain is a move of everything. None of it is in the log until the copy is whole, so a new
leader starts unfinished streams again.

**What the simulator found.**

- A move first waited until no pin was older than the new copy. A client that sat on a snapshot held it up for over 30 s.
  Now the hand-over is at once, and the old copy stays on to answer for those pins.
- With one parameter machine, a move with no destination made a compute task the home, and two crashes of compute
  tasks then cost steps. Compute tasks may be standbys for want of others, but are not chosen as homes.
