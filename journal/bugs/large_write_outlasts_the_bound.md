# A large write can get its error after more than 30 seconds

**How it showed.** In the scenario `calls_under_repeated_faults`, a `session.write` of 24 MB raised `Unavailable` after 36 s, and once after 40 s, while its shard's machine
kept freezing. Nothing was lost, and the error was true.

**Cause.** A large write is an upload, a compile and a step, and each has a clock of its own. The upload waits 4 s for each connection to a frozen agent and 12 s for each piece that
it sent there. The step then begins a fresh 25 s.

**Fix.** A call of several stages has one budget, which the client's `session/stages.rs` keeps: each stage is charged with the stalls of those before it. That covers `write`, `compile` with
its uploads and warm starts, `read`, `export`, `restore`, `reshard`, `move`, `history`, a dataset's `restart`, and a `run` that must first compile. An upload is stalled while no piece becomes durable and an agent
fails, or takes 2 s to accept a further connection. So a piece that is only slow is not charged.

**Test.** `tests/cluster/test_bound_of_writes.py`, and `the_stalls_of_one_stage_of_a_call_count_against_the_next` in `crates/client/tests/session/stalls.rs`.

**Cost.** A long read, export or upload now fails if it is stalled for 20 s of any 40, as a long step does. Each of its chunks used to have an account of its own.
