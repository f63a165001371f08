# Sound state of a table by key is called stale

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it.

**Cause.** `Upkeep._count_resets` compares `STATE/resets` with `NAME/admitted`, and either can change without the other.

**Fix.** State is compared with `NAME/taken`, a count of its own, and a count is dropped when its state is made again.

**Test.** In `tests/cluster/test_table_records.py`.
