# Splitting the crates

[Dividing the coordinator](dividing-the-coordinator.md) has since done what the last two paragraphs leave undone.

**The problem.** `protocol` held the messages, the shard store, the ledger and the whole leader, and `worker` held both a worker's logic and its sockets.
So the client compiled the leader, a worker compiled the planner, and nothing stopped an import from running the wrong way.

**What was done.** `program`, `shard`, `ledger`, `coordinator` and `node` are now crates. Nearly all of it was moving files and rewriting imports. Only two
things were in the wrong place:

- `trace` depended on the planner, in order to turn a trace into the planner's `Observation`. That made every crate that mentions a trace compile the planner.
  The conversion is now `Observation::of`, and the planner depends on `trace`.
- The coordinator added methods to the ledger's `Cut`, which took the coordinator's `Order`. They need only a list of pins, and now live beside the type.

The split was written as a script and run again on each newer tree, so that other changes could land until the last moment without merging across it.

**What it cost.** Whatever the coordinator reads of the ledger is now `pub`, and the ledger is exempt from the lint that wants a comment on every public field.

**What was not done.** The simulator's traces were not compared before and after, so the evidence that no behaviour changed is the tests and
[the soak](checking-the-round.md). Of the coordinator's folders, only the new ones (`durability`, `health`) are structs that own their state. The others still
add methods to `Workspace`. Tickets and step numbers are still one type, and most of the words that we coined are still in the code.
