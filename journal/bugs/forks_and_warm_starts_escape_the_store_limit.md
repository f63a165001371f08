# Forks and warm starts escape the store's limit

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** A user with 32 MiB of the store made nine such workspaces of 15 to 20 MB, and none was refused. The save of his small job then was. The same values as uploads are refused at the limit.

**Cause.** `Context::check_store_bytes` is called only by `Snapshots::save` and for uploads. `check_new_variables` in `crates/coordinator/src/plans/new_variables.rs`, `Imports::begin` and `InlineValues::write` do not call it.

**Fix.** Every new variable's stored first value is checked where the memory quota is. A copy's size is known only once it has been made, so one begins if its owner is within the limit, and is swept if it does not fit. Usage is counted once a second, so forks that end within one second can pass the limit together, as saves can. A user who is past the limit can no longer evaluate a checkpoint.

**Test.** `test_first_values_are_held_to_the_stores_limit` in `tests/cluster/test_access_and_store_limits.py`.
