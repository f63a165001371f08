# Whole decimal ids fail or become other ids

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** In `decimal(38,18)`, 2363 failed, and one in eight ids of 16 digits became its neighbour.

**Cause.** The digits were rounded to a float and then divided.

**Fix.** They are divided as integers. Any other decimal is rounded once, by the standard library's parser, and is never taken for an integer.

**Test.** `test_decimals_are_read_exactly`, in `tests/cluster/test_data_values.py`.

**Cost.** A long decimal's last bit as a float may differ from that of `dd8ab6c7`, and takes longer to find.
