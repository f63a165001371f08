# A mask of zeroes and ones fails on a share of empty histories

**Found by** the test pass on the fixes of the clients, at `9cc2e464`.

**How it showed.** A loop failed at batch 233, when one replica had only empty histories. `dd8ab6c7` runs it.

**Cause.** Our fix for additive masks refused any mask of zeroes alone.

**Fix.** It refuses only a fixed array of them.

**Test.** `tests/graph/test_attention_masks.py`.
