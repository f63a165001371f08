# Sound state of a table by key is called stale

**Still open.** (other) Steps can fail and say to drop sound optimizer state: after a client of `dd8ab6c7` has trained the table with a dense update, after a drop that leaves `STATE/resets`, or with `NAME/admitted` in `new`. Upgrade a table's clients together, and drop `STATE/resets` with its state.

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it. No fix has been tried.

**Cause.** `Upkeep._count_resets` compares `STATE/resets` with `NAME/admitted`, and either can change without the other.

**Test.** The one marked with this name in `tests/open_bugs/test_open_tables.py`.
