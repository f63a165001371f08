# Ids that are packed as differences fail with two replicas

**Still open.** (other) A 32-bit Parquet column in `DELTA_BINARY_PACKED` with a large constant difference fails steps with "delta*n overflow in skip". Write it with another encoding.

**Found by** the independent test pass on clients, at `dd8ab6c7`. No fix has been tried.

**How it showed.** One replica read a file from pyarrow, and two failed on it. Six of about 8,500 generated files did the same.

**Cause.** The `parquet` crate's `skip_records` refuses a sum that its reading wraps around.

**Test.** Those marked with this name in `tests/open_bugs/test_clients.py`.
