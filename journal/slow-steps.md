# Saying afterwards why a step was slow

**Problem.** Every full-size run on real machines paused for 0.4 to 0.9 s at some point, and nobody knew why. A trace
has to be asked for beforehand and covers four steps, so it shows a typical step and never the one in a thousand.

## Options

These were reasoned about. Only the last was built.

1. *Trace every step into a ring, and fetch the ring after a slow one.* That gives the exact critical path. But traced
   steps run unfused, a step of the main job has 30,000 spans, and the fetch would load the leader just after a stall.
2. *Carry the critical path's worst hop in every transfer.* This is exact too, and small. But every instruction that
   joins two inputs would have to merge their records, in the executor's inner loop, and state that outlives a step
   would need a record of its own.
3. *Have each process measure its own waits, and let the leader match them to slow steps by time.* This shows what
   coincided with a stall, and not what caused it. In exchange it knows nothing of plans, so it works for any exchange,
   and it covers the log, the leader and faults as well.

**Choice: 3.** An agent measures four things, and puts those over 10 ms into its next heartbeat:

- how late each frame is. Frames carry their sender's clock, and a link's lateness is the difference of the two clocks
  less the least difference seen, so clocks need not agree;
- how long frames waited for room in a socket;
- how long a task took after the last input that its output could depend on;
- how late its own loop woke, and how long a turn took, with or without using the processor.

The leader adds its queue, its log, its own pauses and faults. One stall shows in many places, so the leader names the
broadest source that accounts for it: a paused machine before its network, and its network before one link.

**The cost** is five bytes and a clock reading for each frame, three clock readings for each turn of an agent, and a
search of at most 64 entries for each message to or from a task.

## What the first version missed

- **The link to the leader.** The first run on 24 machines had one step of 316 ms for which no machine reported a delay.
  Thirteen steps then committed within 35 ms, so the workers had gone on and only their reports were late. Reports now
  carry a time too. [That link was the cause of the pauses.](gap-to-the-frames.md)
- **Rollbacks.** Only committed steps were timed. When a shard is lost, the steps that wait for it fail, so the longest
  pause of all did not show. The first commit after a fault is now charged the whole wait.

Still unmeasured are the links from the leader to the agents and to and from clients. A new leader starts with no
history, and so does not list the election that made it.
