# `convert` swallows the rows between two stray quotes

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** 800 of 1,000 rows became one value, and the command succeeded.

**Cause.** It asked only whether the file was valid with quoting.

**Fix.** A row of several lines whose first and last are whole rows is refused, until `--quotes` or `--no-quotes` says which it is.

**Test.** `test_an_unclear_file_is_refused_with_its_cause`, in `tests/cluster/test_convert.py`.

**Cost.** That refusal.
