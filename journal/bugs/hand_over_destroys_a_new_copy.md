# A hand-over destroys a new copy that has just been made

**How it showed.** In `zones` 410135215 a shard was down to one copy after a zone's crash. The log recorded a second, in another zone. The first copy's zone then crashed, and seven steps were rolled back. The task
that should have had the second copy said that it had none. The status had counted it as missing throughout, so the loss was one that [the promises](../../docs/promises.md) allow, but it was needless.

**Cause.** A stream's last pass turns the new copy into a shard on its task, and only then does the leader record it. In between, the leader handed another shard back to its former home, which began an epoch. That
epoch's announcement did not list the new copy, so the task dropped it. The leader recorded it all the same, found it missing, and had to make it again from the start. The zone's crash had nothing to do with that.
In 1,000 seeds of `zones` and `copies`, copies were sealed 1,445 times, and a change of holders ended the epoch in the midst of that 8 times.

**Fix.** While copies are being sealed, no holders change by choice: hand-overs, the dropping of spare copies and the return of lagging ones wait. Failovers do not.

A fault or a failed step can still end the epoch at that moment, as happened 4 times in those seeds. The copy is then made again, and counts as missing until it is there. The simulator still takes a recorded copy that its
task has for a safe one, so it could strike within those milliseconds and blame the leader. That judge was left as it is.

**Test.** `a_hand_over_waits_for_a_new_copy_that_is_being_sealed`, in the coordinator's `tests/copies.rs`. Without the fix the copy is made twice. The seed passes.

**Cost.** Such a change waits for one last pass, during which no step is launched anyway.
