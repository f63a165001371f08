# A short step crawls beside another session's run of its plan

**Still open.** (other) A step with a long loop takes about 16 times as long while another session's earlier run of the same step is on its task, even if both only read. It ends with the right answer.

**Found by** the test pass on the account of memory.

**How it showed.** A step of 0.06 s took 1.06 s beside a long run of itself, and ended first. On `dd8ab6c7` it took 0.16 s.

**Cause.** `take_next` in `executor/loops.rs` gives 15 turns in 16 to any earlier run of the same plan, whether or not the later one has to wait for it.

**Test.** `test_a_step_that_only_reads_keeps_its_share_beside_an_earlier_run_of_its_plan`, in `tests/open_bugs/test_open_turns_of_one_plan.py`.
