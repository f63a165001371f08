# The coordinator runs ahead of its log

**Problem.** Every decision of the leader's goes through Raft, but the next decision usually depends on the last:
step 18's versions on step 17's commit, a manifest on the save before it. Waiting for each record would put a
round trip inside every state machine, and double its states ("asked for", "done").

**Options.** Both were weighed by reasoning; only the second was built.

1. Act when a record is applied. Each part needs a pending state for each kind of record, and must re-check its
   premises when the record comes back.
2. Give the coordinator its own copy of the ledger, change it at once, and hold back *effects* until the changes
   made before them are durable (`outbox.rs`). A coordinator lasts one term, so its guesses never need undoing:
   they commit, or it is dropped.

The second keeps "say nothing until it is true" in one small file. Its price is a second copy of the ledger on the
leader, which is small because history is shared in immutable stretches.

**Details that matter.**

- A record names the one that it follows. If another coordinator's record slips in between, the ledger ignores it
  and its author resigns. Nothing rests on how the Raft library treats proposals across terms.
- A launch skips the queue. Its machines have acknowledged the epoch, which they heard of only once that was
  durable, and its watermark is the durable one. So the log's latency is not on the chain between steps.
- Any answer that is not itself the result of a record, errors included, also waits for a quorum to confirm the
  leader. A deposed leader's "not applied" would be as wrong as its stale read.
- The coordinator's clock counts at most 250 ms for any gap between inputs, so its own stall is blamed on no agent.

**Simplifications, each of which costs only time.** Any fault ends the epoch of every workspace on that machine.
A plan is reinstalled everywhere under a new id rather than patched, so no late acknowledgement can be mistaken.
A session that reconnects while its steps run ends the epoch, rather than having them handed over.

**Measured** with three masters and a step that adds to one scalar, from Python, in two runs of 4 s each. The box
(32 cores) had a load average of 110 to 140 from other work, so these are floors and far apart.

| Clients × steps in flight | Steps a second | The leader's CPU for each (second run) |
|---|---|---|
| 1 × 1 | 626, 729 | 339 µs |
| 1 × 64 | 8,526, 14,238 | 24 µs |
| 8 × 8 | 8,306, 17,791 | 32 µs |
| 60 × 1 | 6,340, 4,344 | 64 µs |
