# The first fixes to tables refused right programs, and pinned a name too long

**Found** by the test pass on those fixes. None was in a release.

| How it showed | Cause | Fix |
|---|---|---|
| An upgraded workspace was refused once its warm start's source had gone | The new counts of resets followed the warm start | A count begins afresh if its variable exists |
| A dropped teacher came from the checkpoint that "best" used to be, in silence | The session remembered the name | The graph does, and not for a variable that was dropped |
| Good state was called stale | It was compared with `NAME/admitted`, which older clients advance too, and its count outlived a drop | `NAME/taken` is a count of its own, and a count goes when its state is made again |
| Tables with `hour % 24`, or a vector of sizes, could not grow | Every remainder was taken to grow with the rows | One for only some rows is recorded as it is, and vectors are left out |
| `new="head"` was refused before the head was declared | An unmatched pattern was an error | It is a warning |
| `(table * 2)[ids]` still started from a table by key | Only direct lookups were checked | Those of what is computed from a table are too |

**Tests.** The last four in `tests/cluster/test_table_kinds.py`, and `test_state_that_is_dropped_begins_afresh_with_its_count` in `tests/cluster/test_table_upkeep.py`.
