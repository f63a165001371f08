# `convert` swallows rows between stray quotes beside a quoted comma

**Found** by the test pass on the fixes of datasets.

**How it showed.** 800 of 1,000 rows were still lost if the first line also had `"Austin, TX"`.

**Cause.** That comma was counted, so the line seemed no whole row.

**Fix.** A line is counted both with and without its well-quoted values.

**Test.** `test_an_unclear_file_is_refused_with_its_cause`, in `tests/cluster/test_convert.py`.
