# `convert` refuses CSV as Spark writes it

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** No option read `\"`, and an empty part failed the command. Endings in capitals, `.xz` and a header with no newline were refused too, and `--encoding UTF-8` kept a byte order mark.

**Cause.** There was no escape, and a first line was always needed.

**Fix.** `--escape`, which the error names. With `--names` an empty file has no rows. Endings and encodings are looked up whatever their case.

**Test.** `test_each_line_is_a_row_or_the_header_or_blank`, in `tests/cluster/test_convert.py`.

**Cost.** None.
