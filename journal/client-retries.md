# The client: finding the leader, and keeping retries in order

Everything here is reasoning, checked by the scripted tests in `crates/client/tests/session`, unless it gives a
measurement.

## A silent leader

A step may honestly take minutes, so a call cannot have a timeout of its own. The client pings instead, and only while
something is unanswered. What should it do when a ping goes unanswered?

- *Hang up after a few seconds and try the masters in turn.* One number then has to be both short enough for a quick
  failover and long enough for a loaded box, where a false alarm resends every feed. A frozen master in the list also
  costs a whole timeout.
- *Keep the link, and ask all the other masters at once* (chosen). After 1.5 s of silence the client moves only if
  another master says that it leads, so a false alarm costs two small connections. The same master is dialled again after
  5 s, in case only the old socket is dead. After 25 s with no leader every call ends.

A leader renews those 25 s by vouching that a long wait is honest work. Simulator seed 6000006033 then had a step wait 33.8 s:
nearly ten behind its session's slow steps, and 24 from the first fault. That keeps the promise, but it showed that the 25 s
ran from the last vouching, and a leader vouches until it *notices* a fault. That takes 3 s, and by the settings up to 9 s in the
largest clusters, so a step could fail 34 s after its shard was cut off (shown with scripted masters). A vouching now counts as
5 s old. The price is that a long step rides out 10 s of trouble, not 15, before its client gives up. The seed takes 28.8 s, and
the simulator's rule, which counts honest waiting too, is as it was.

## When a streak ends

A step that fails for the cluster's reasons takes the later ones of its *streak* with it. The obvious moment to start the
next streak is when the client's thread hears of the failure. That is too early. A loop with 16 steps in flight submits
step 17 as soon as step 1 commits; if step 2's failure arrives in between, 17 is in the new streak and commits before the
retries of 2 to 16, and the night ends with different bits.

So a streak ends when the *program* looks at one of its failures (`Future.result`, `Future.exception`, or `run` raising).
Until then new steps fail at once, unsent. The price is that a program which ignores a failed future sees its next step
fail once, truthfully, as not applied.

At first, looking at *any* failed call ended the streak. `sw.fit` looks at its save as soon as that is done, which may be
before it reaches the steps that failed with it; its next batch then overtook their retries. This was found by reading, and
`test_a_failed_save_does_not_let_new_batches_overtake_failed_ones` showed the wrong bits. Now only a step's failure counts.
A step that `on_result` runs, and whose failure it swallows, still counts, and gave wrong bits in the same way. So when the streak
has changed under it, the loop submits nothing until its window has emptied.

The first version also refused to resend the rest of a broken streak to a new leader, and held steps back until their plan was
compiled again. Both were dropped: the masters' log remembers broken streaks, and the leader takes a step as soon as it has
the graph, so it can give a true answer where the client could only say `OutcomeUnknown`.

## Compiling again

A new link needs the compiled steps again. Sending them all at once would bring back any variable dropped since, so each is
compiled just before the first step that needs it.

## Python's threads

The client's thread never takes the GIL. A Python thread collects outcomes and settles the futures, so a slow
callback cannot delay a ping. Callbacks run on [a second thread](bugs/call_in_a_callback_hangs_the_session.md), so they may make any call.

## First measurements

One Python thread, three masters, a 32-core box under a load average near 60, so the rates are floors. One run each, plain
and under TLS: 11,200 and 13,000 one-scalar steps a second through `submit`, at 54 and 62 µs of the client's CPU a step; 290
and 247 steps a second with a feed of 1.7 MB, at 1.9 ms of its CPU a step; a 4 GB `read` in 22 and 18 s, with no second copy in
the client.

The read is slower than it should be. Most of its CPU time is system time in the leader and the agent, probably fresh pages for
every chunk. Chunks from 256 KiB to 4 MiB could not be told apart under that load, so they stay at 4 MiB.
