# Forks and warm starts escape the store's limit

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** A user with 32 MiB of the store made nine such workspaces of 15 to 20 MB, and none was refused. The save of his small job then was. The same values as uploads are refused at the limit.

**Cause.** `Context::check_store_bytes` is called only by `Snapshots::save` and for uploads. `check_new_variables` in `crates/coordinator/src/plans/new_variables.rs`, `Imports::begin` and `InlineValues::write` do not call it.

**First fix, incomplete.** It checked a first value once it had been written, since only then was its size known. The calls were refused, but the program still found 73 MiB under a limit of 32, and copies that ran together all passed.

**Fix.** A first value claims its room before anything is written, and the claim counts at once. A copy claims the size of its rows, or that of its source's parts if it keeps the source's initializer and those are smaller. It claims more if it turns out to write more, as a sparse table from a file does.

**Cost.** Near the limit, a copy can be refused that would just have fitted, since its source's parts may hold a row more than once. A user who is past the limit cannot evaluate a checkpoint.

**Test.** `test_first_values_are_held_to_the_stores_limit` in `tests/cluster/test_access_and_store_limits.py`, and the one after it.
