# A move blames a lack of room for an outage

**How it showed.** In the judge of bulk data, a `move` with no `to` raised `PlacementError`, "no parameter task there has room", while a link was cut. Every task had room, and the next move succeeded.
The same error comes if the only other parameter machine is down, also at `9e9e7134`.

**Cause.** `place_move` chooses among the tasks that can host now, and calls any failure to find one `no_room`.

**Still open.** It should raise `Unavailable`, and name the machine, if a task that is down or cut off could have taken the shard.
