# DuckDB's ids of 32 bits fail the step

**Found** by the second test pass on the clients. `dd8ab6c7` does it too.

**How it showed.** A column of 32-bit hashes, written with `PARQUET_VERSION V2`, failed every step with "'min_delta' too large".

**Cause.** DuckDB works out the differences in 64 bits, and the `parquet` crate refuses one that does not fit the column. So does pyarrow.

**Fix.** The code that already unpacked strings' lengths now unpacks such pages, and keeps the low 32 bits. A page is held unpacked while it is read, at four bytes a value.

**Test.** `test_differences_of_over_32_bits_are_read` in `tests/cluster/test_data_values.py`.
