# Going on with an interrupted copy

**The problem.** A shard that leaves a machine with notice has one chance to cross its link. [A change of leader started it again](bugs/change_of_leader_starts_a_rescue_again.md), and steps were lost.

| Option | Why it was or was not chosen |
|---|---|
| A leader that is stopped in good order waits for the rescue | It does nothing for a leader that dies, and the leader's own machine may have notice |
| A late rescue saves its workspace | The save takes the same link, and with no earlier save it is as large as the shard |
| The next leader takes over the open streams | Agents would have to keep their links and chores with no leader, and the leader would have to rebuild its rounds from their reports |
| The receiver says which rows it has as of a committed version, as a lagging copy does | The sender knows only what has changed since a save, which may be everything |
| Both tasks keep what they have, and the next stream goes on from there | Chosen. The leader opens an ordinary stream, and needs only a hint of where to |

Only the last was built. With it, a shard that needs 16 s crossed in 17.9 s when its leader got SIGTERM after 12 s. Before, it did not arrive within the notice of 25 s.

**Why it is safe.** The sender marks a row whenever it changes, and unmarks it when it is sent. Only pieces that never arrived can spoil that. So the receiver says how many pieces of the old stream came without a gap, and the sender marks the rows of the others again.
The new stream has a new id, so late pieces of the old one are ignored. If the sender's marks are of any other stream, it sends everything. A wrong hint costs only time.

**What a first design missed.**

- The sender may never hear of a stream that the receiver has opened. So the receiver lists each stream since the last that brought a piece.
- A copy may be finished, and its leader gone before it has recorded that. So the receiver keeps it until an epoch lists it.
- The old leader may have held steps back. One dense step under the new leader would mark every row again, so steps wait from the sender's first report.
- A client repeats its `move` to the new leader. That must not send the shard elsewhere.
- A stream that is refused between two passes is opened again under its id. Its first count must then be forgotten, or rows that never arrived would pass for sent. The property test found that.
- The same leader may lose the leaving machine for a few seconds, and close the stream. So a rescue is kept then too.

**What the test pass on this fix found.** Four more ways to start again, which one rule ends: [a rescue with no time to start again keeps its destination](bugs/rescue_leaves_its_destination_with_no_time_to_start_again.md).

**Limits.** What no stream takes up is dropped after 15 s with a leader, or once a chore needs its room. A sparse shard is sent whole or not at all, so it gains nothing. A rescue whose destination dies, or whose link stays cut, still goes elsewhere, from the start, if another task has room.
