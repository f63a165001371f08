# A new variable took a recovered workspace's room

**How it showed.** After a lost log, another workspace made a variable in the first 2 s of a term, on tasks that a recovered workspace had filled. That one then had no room,
and its calls raised `Unavailable` until the variable was dropped. Each election during a long recovery gave another such chance.

**Cause.** Sessions open as soon as the manifests have been read. But shards are placed, and room is kept for those whose histories are still being read, only once no machine has joined for 2 s.

**Fix.** While a workspace is being recovered or has had no home since, new variables wait for the term's first search for homes, and for 6 s at most.

**Test.** `no_new_variable_takes_the_room_of_a_recovered_workspace_before_that_is_set_aside`, in the coordinator's `tests/room.rs`.

**Cost.** In such a term the first new variable comes about 2 s later.
