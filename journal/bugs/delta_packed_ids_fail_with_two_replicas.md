# Ids that are packed as differences fail with two replicas

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** One replica read a file from pyarrow, and two failed on it. Six of about 8,500 generated files did the same.

**Cause.** The `parquet` crate's `skip_records` refuses a sum that its reading wraps around.

**Fix.** Where the decoder will not skip, the rows are read and discarded. Only such columns pay for that.

**Test.** `test_a_window_may_begin_among_differences_that_wrap_around`, in `tests/cluster/test_data_values.py`.
