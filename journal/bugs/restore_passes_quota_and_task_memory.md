# A restore passed the quota and the tasks' memory

**How it showed.** By saving, dropping, making another variable and restoring, a user with a quota of 160 MiB overfilled a task, and a neighbour's
steps failed.

**Cause.** A rollback put each dropped variable back on its old homes, with no look at the quota, the limit on shards or the room there.

**Fix.** A restore is refused unless the variables that it brings back pass those checks, counting out any that they replace. After any rollback they
have no homes, and get them only within the quota and the room that is left. So a user gains nothing by forcing a rollback either.

**Test.** `a_restore_is_refused_unless_what_it_brings_back_fits`, `a_restore_brings_a_variable_back_where_there_is_room_now` and
`a_variable_that_a_fault_brings_back_waits_for_its_quota`, in the coordinator's `tests/room.rs`.

**Cost.** A variable that comes back begins to load up to a quarter of a second later. One that a fault brings back and that does not fit holds up its
workspace's saves, until there is room or it is dropped again.
