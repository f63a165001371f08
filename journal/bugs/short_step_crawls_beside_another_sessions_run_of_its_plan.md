# A short step crawls beside another session's run of its plan

**Found by** the test pass on the account of memory.

**How it showed.** A step of 0.06 s took 1.06 s beside a long run of itself, and ended first. On `dd8ab6c7` it took 0.16 s.

**Cause.** `take_next` in `executor/loops.rs` gave 15 turns in 16 to any earlier run of the same plan, whether or not the later one had to wait for it.

**Fix.** The launch of a step that writes nothing names its session. It gives those turns only to that session's earlier runs.

**Test.** `tests/cluster/test_turns_of_one_plan.py`.

**Cost.** One more field in a launch, in protocol 13.
