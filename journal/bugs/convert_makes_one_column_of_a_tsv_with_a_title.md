# `convert` makes one column of a TSV file with a title

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** Each line became one value. Under a blank first row, the header became a row. Variants of two sample files showed the same for comments, for a title with empty cells and for a header of two rows.

**Cause.** The delimiter came from the first line alone, and the two parsers counted the lines above the rows differently.

**Fix.** A first line with no delimiter above lines with one is refused, and so are a column with values and no name, unless it is the first, and a repeated header. The rows begin after the header's own line.

**Test.** `test_an_unclear_file_is_refused_with_its_cause`, in `tests/cluster/test_convert.py`.

**Cost.** A file of one column that has such signs needs `--delimiter`.
