# `convert` drops a line feed at the end of a block

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** A quoted `\r\n` across a multiple of 16 MiB became `\r`.

**Cause.** pyarrow drops a line feed that begins a block, even inside quotes.

**Fix.** pyarrow reads no file that has quotes: see [one parser](../one-parser-for-csv.md).

**Test.** `test_a_line_break_in_a_value_survives_the_end_of_a_block`, in `tests/cluster/test_convert.py`.

**Cost.** Files with quotes convert more slowly.
