# A workspace that is dropped after a put-back counts as unrecoverable

**Still open.** (other) A workspace that is dropped after a put-back is reported as one that "cannot be recovered" about 128 drops later, and its name cannot be used. `stepwise store clean` ends that.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** Opening the name raised `CheckpointError`, and `stepwise checkpoints` exited with 1.

**Likely cause.** Once a range tombstone has replaced the tombstone, `Strays::on_answer` takes the earlier life's folder for an orphan, without asking `past_drops`. No fix has been tried.

**Test.** `test_a_name_that_is_dropped_after_a_put_back_can_be_used_again` in `tests/open_bugs/test_operators_tools.py`.
