# Checks that could not fail

A review of `eaaa410` found three places where the simulator looked stricter than it was.

## Steps that were compared with themselves

**The problem.** The serial check replays the committed steps and compares every fetch. When the masters lose their log, some steps
that committed were never seen by any client, and no list names them. The check could not replay anything after such a gap, so it
compared those replies with themselves. Under the `amnesia` family that was 12% of all committed replies. Reads and failed steps in
such a history were excused outright, and the check of each session's order stopped at the gap.

**The options.**

- Count the replies as unchecked, and keep the count under a ceiling. That is honest, but 12% is not a low ceiling, and they are the
  replies closest to the worst fault.
- Search for an order of the unanswered requests that explains the replies. That needs no inside knowledge, but a gap of ten steps
  from four runs has thousands of orders.
- Ask the simulated log what it held before it was lost.

**The choice** is the third. The log is asked only for the order of the steps that no client saw. That order is a witness and not an
excuse: the steps are replayed in it, and every reply must still match bit for bit. If no log ever had a step after its supposed
parent, that is a violation. So no committed reply is unchecked, and there is no ceiling to keep. Reads and failures may now match only a
state that the log really had.

**What it found.** Nothing in the system, in the first 6,600 seeds. It found two mistakes in itself. The order check must see the unseen
steps too, or a run appears to skip them. And the earliest copy of the log may lack an overtaken reader that committed a moment later,
so the longest copy is the one to use.

## Seeds that no longer met their cases

**The problem.** Each bug that a soak found was kept as a test of one pinned seed. A seed meets its case only while all timing stays the
same, and almost any commit changes timing. Of nine guards that the review switched off, seven left their test passing.

**The first idea was wrong.** We meant to mark each guard with a probe, and have its test run seeds until the probe was hit. Of eight such probes,
four were never hit in 6,600 seeds, and one was hit once. Such tests would be slow, and would break whenever a change made a rare case rarer.

**The choice.** A rare case is scripted against the coordinator (`coordinator/tests`), where it takes a millisecond and cannot drift. A probe
(`protocol::coverage`) is for a case that many seeds reach, or for a script whose outcome alone would not show which path it took. That
caught one of the new scripts at once: it passed by way of a later, more general retry, and never reached the guard that it was named for.
Once the script did set up its case, it failed. The guard, which reloads a failed standby whose home is away, ran only for a step
that still had a plan, and losing the home discards the plan. It now runs at every tick.
The old seeds still run, in one test that claims nothing about any guard.

## Invariants

`protocol` had two assertions. Cheap invariants are now asserted where the state changes, in production too: a shard's versions ascend,
and a step commits only in its own epoch. Those that must read a whole structure are `assert_invariants` methods on the ledger, the
coordinator and the shard, and the simulator calls them after every record and every turn.

One that we believed was false: two copies of a shard can be on one machine for a moment, while the shard moves between two of its tasks.
