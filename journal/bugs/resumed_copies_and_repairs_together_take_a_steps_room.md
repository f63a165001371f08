# Resumed copies and repairs together take a step's room

**Found by** seed 33 of the generated test on tight tasks.

**How it showed.** A drain was undone, and another machine was killed while copies were going back. The undrained task was filled to 250 kB of its limit, and the step raised `PlacementError`. That took 6 runs in 51.

**Cause.** A copy that is to replace a home keeps its destination when a fault closes its stream. The next review placed the repairs without counting those. Its last check, of all the streams together, counted only their bytes.

**Fix.** That check also leaves room for steps. It spares only doomed shards, copies that are catching up, and moves that were asked for. A copy that it refuses is placed afresh.

**Test.** Seed 33 is now among those that `tests/cluster/test_generated_tight_tasks.py` always runs. It depends on timing, so it showed the bug only in about one run of eight. It passed 48 runs in 48 with the fix.

**Cost.** A hot shard is not moved to a task on which steps would then lack room.
