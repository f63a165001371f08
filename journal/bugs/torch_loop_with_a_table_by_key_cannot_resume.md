# A PyTorch program with a table by key cannot be resumed after a crash, unless it seeds PyTorch

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** An unseeded program got `KeyConflict` on resuming.

**Cause.** The mean and deviation of the module's random weight were constants of the step, and made its seed.

**Fix.** They are variables, which the first compile makes. The seed is the initializer's.

**Test.** `test_a_measured_distribution_is_no_part_of_a_steps_work` in `tests/cluster/test_table_upkeep.py`.
