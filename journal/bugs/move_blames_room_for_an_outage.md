# A move blames a lack of room for an outage

**How it showed.** In the judge of bulk data, a `move` with no `to` raised `PlacementError`, "no parameter task there has room", while a link was cut. Every task had room, and the next move succeeded.
The same error comes if the only other parameter machine is down, also at `9e9e7134`.

**Cause.** `place_move` chooses among the tasks that can host now, and calls any failure to find one `no_room`.

**Fix.** It raises `Unavailable`, and names the task, if the move would fit once every fault had healed.

**Test.** `test_a_move_whose_only_target_is_down_is_unavailable`, in `tests/cluster/test_copies.py`. The judge of bulk data no longer excuses the error.
