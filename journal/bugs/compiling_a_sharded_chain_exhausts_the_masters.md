# A small graph on many shards took the masters' memory

**How it showed.** 10,000 elementwise operations on a variable of 4,096 shards became 41 million instructions in the leader, at about a gigabyte a
second. The client sent the same request to each new leader.

**Cause.** `compiled_bytes` was charged from the step's own size, which counts shards only for the nodes that name a variable. The plan was checked
only when it was finished.

**Fix.** The planner counts each instruction, and each list of an upload's parts, as it makes them, and stops at its `MemoryLimit`. It is given four
times what the step is charged for. If that is too little the step is charged more and planned again, until its owner has no room, which raises
`PlacementError`. A step is then charged for its plan (`plans/footprint`). For a ranker on 480 and 4,800 tasks, the count was 28 and 287 MB, and the
process grew to 54 and 416 MB.

**Test.** In `crates/coordinator/src/tests/large_requests.rs`, `plans_count_against_compiled_bytes_however_small_their_steps_are` failed before.

**Cost.** Replicated steps take two to four times as much of `compiled_bytes` as they did, which is nearer the truth. A plan that is far larger than
its step is begun up to five times.
