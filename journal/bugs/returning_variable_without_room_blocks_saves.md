# A variable that came back without room blocked every save

**How it showed.** A rollback undid the drop of a large variable, whose room another workspace had taken. Steps on the other variables ran, and every
save raised `Unavailable`.

**Cause.** A save waited for every shard to be loaded, even one with nothing to write.

**Fix.** A save does not wait for a variable that is still waiting for homes after its drop was undone. The new checkpoint keeps its layers, and the
save's listing checks that their parts are there. A full save must rewrite them, and so still needs the room.

**Test.** `a_variable_that_a_fault_brings_back_and_that_has_no_room_holds_up_no_save`, in the coordinator's `tests/room.rs`.
