# A variable that came back without room blocked the repair of the others

**How it showed.** A rollback undid the drop of a variable that then found no room, and the others were trained and saved. The store was put back from a
backup. The leader never saved again, though the shards had all that the store lacked. When they were lost 90 s later, so were twelve acknowledged saves.

**Cause.** A client's save [no longer waited](returning_variable_without_room_blocks_saves.md) for such a variable, but the leader's own still did.

**Fix.** A repair does not wait for it either, if the store has its parts. If the store lacks them too, no checkpoint can be whole, and the repair waits as before.

**Test.** `a_variable_that_a_fault_brings_back_and_that_has_no_room_holds_up_no_repair`, in the coordinator's `tests/room.rs`.
