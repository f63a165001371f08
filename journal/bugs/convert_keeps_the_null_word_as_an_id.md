# `convert` keeps the word for null as an id

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** With `--null '\N'`, missing users became one user named `\N`.

**Cause.** Text columns were written as they were read.

**Fix.** `--null` applies to every column.

**Test.** `test_each_line_is_a_row_or_the_header_or_blank`, in `tests/cluster/test_convert.py`.

**Cost.** `--null NA` now also makes a null of the country code.
