# Forks and warm starts escape the store's limit

**Still open.** (other) Forks, warm starts and first values of under 16 MB are never refused for `store_bytes`, so a user can pass it many times over, and their saves then raise `LimitExceeded`. Give each user a memory quota too, which bounds them.

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** A user with 32 MiB of the store made nine such workspaces of 15 to 20 MB, and none was refused. The save of his small job then was. The same values as uploads are refused at the limit.

**Likely cause.** `Context::check_store_bytes` is called only by `Snapshots::save` and for uploads. `check_new_variables` in `crates/coordinator/src/plans/new_variables.rs`, `Imports::begin` and `InlineValues::write` do not call it.

**Test.** `test_first_values_are_held_to_the_stores_limit` in `tests/open_bugs/test_open_access.py`.
