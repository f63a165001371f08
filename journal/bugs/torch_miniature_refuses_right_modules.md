# The comparison in miniature refuses right modules

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it.

**Cause.** `stand_ins.shortened` cuts the weight to 1,021 rows, but not the numbers and buffers that go with it.

**Fix.** A module whose miniature does not agree is compared whole. It is still refused if the machine has not the memory for that.

**Test.** In `tests/with_torch/test_ordinary_tables.py`.
