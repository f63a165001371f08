# A Parquet column with an empty page was refused

**How it showed.** A sound file of long lists failed every step that reached one place in it, as having fewer values than rows.

**Cause.** pyarrow sometimes writes a page with no values, and the decoder stops at one as at the column's end.

**Fix.** `data::pages` passes over such pages, whether they are read or skipped.

**Test.** `test_pages_with_no_values_are_passed_over`, in `tests/cluster/test_awkward_files.py`.
