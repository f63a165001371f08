# A compile did not bring back a first value that it had

**How it showed.** A variable was made from an array. Its parts went from the store while its machine was down. The variable and every save gave `CheckpointError`, even after a step with the very same array had been compiled.

**Cause.** A step's arrays were looked at only to create variables. [The repair](first_value_is_not_written_again.md) needs a shard that holds the value.

**Fix.** A compile offers its array for each lost part of a variable that no task holds (`plans/first_values/rewrites`). The store's driver writes it only if it has that part's checksum, so another array changes nothing.

A warm start's source is not recorded, and an array beyond the 16 MB that a step carries is not sent for a variable that exists. Such a variable must still be dropped and made again, which loses nothing that
anybody has. Doing that unasked was rejected, since nothing would show that the new value is the old one, and the parts may yet come back.

**Test.** `tests/cluster/test_lost_first_values.py`.
