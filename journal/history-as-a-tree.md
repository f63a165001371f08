# History and keys are a tree that only grows

**Problem.** A night is 500,000 steps. Their keys must be replicated, saved with each checkpoint, rolled back with
it, and listed for good in each loss. Copying the table into each checkpoint would write all of it every 30 s.

**Choice** (by reasoning; no alternative was built). Step numbers are never reused, so a rollback need erase
nothing: the next step just names an earlier one as its predecessor. One step number then stands for a whole table
of keys. A checkpoint is one number, a loss is two, and each step's key is written to the store once. Restoring a
*later* checkpoint after an earlier one works with no further code, so a restore deletes nothing that was saved.
Only the leader keeps a hash index, rebuilt at the start of a term and after a rollback.

**What it costs.** Nothing is ever forgotten, even for a run that has ended, because `history()` lists keys. By
arithmetic, a step with a 40-byte key takes about 90 bytes on each master and 50 more on the leader: fine for a
night, but gigabytes an hour at 10,000 steps a second.

**So it is now packed.** Three ways to shrink it were weighed, and only the last was built.

- *Forget automatic keys once they are acknowledged.* But `history()` lists them, and a user may retry with `result.key`.
- *Keep old history only in the store.* That alone would be truly flat. But an old retry, `history()` and every report of
  a loss would then wait for the store, and fail without it.
- *Pack it.* A key is a stem and its last number. A finished stretch of 4,096 steps stores each stem once, and then 2 bytes
  a step, plus the 16-byte hash of its work if that changed. The leader's index has one entry for each run of consecutive
  numbers in a stretch, and finds the exact step by reading that stretch. Automatic keys now count in decimal. The
  store's format did not change.

The three masters' anonymous memory, in MiB, on a busy box; one run each:

| | Before | After |
|---|---|---|
| `larkspur` with 10 tasks, at 5,000 steps | 20 | 21 |
| At 50,000 | 100 | 52, and 66 in a second run |
| From 120,000 to 200,000 | not run | 70 to 75 |
| `swarm`, from 0.2 to 1.0 million steps | 160, rising to 553 | between 101 and 138, ending at 120 |
| The leader's time for a `swarm` step | 43 µs | 43 µs |

**The wrong guess** was that history explained the growth over 50,000 steps. By arithmetic it was a quarter of it. Kept
fetches are now serialized, where each was a whole tensor. What still grows at first is bounded: they stop at 16 MiB by
weight, and the log is compacted at 8 MiB.

**What the 50 MiB is.** It is the three masters' together. With a step that adds to a counter, each went from 4 or 5 MiB to
between 18 and 28, and stayed there to 300,000 steps. With no fetch to keep, a follower had gained 11 MiB at 75,000 steps
and the leader 14. So about two thirds is the log, which is held in memory until 8 MiB of it are compacted. The rest is kept
fetches, about 4 MiB for each copy of the ledger, of which the leader has two, and the last snapshot. That split is from
one run each, and not from a profile of the heap.

Losses, empty seats and machines are still never trimmed. They grow with faults and not with steps. Losses are promised
for good. An empty seat is one number, and without it `history()` would list a step that never committed. A machine's id is
in checkpoints and names witnesses, so using it again would put those at risk for a few hundred bytes. The list did do one
harm: a cluster counted as large, and waited up to twice as long for a silent machine, once 400 *names* had come and gone.
It now goes by the most machines that it has had at once.

**Session order is in the log too.** Working through lost replies showed three ways for a step sent again to
commit behind later ones: its failure went unheard, its streak's did, or a connection that the client had given up
came alive at a later leader. So each session leaves a small trace: its newest connection, the last call that had
its turn, its last broken streak and its last few failures.
