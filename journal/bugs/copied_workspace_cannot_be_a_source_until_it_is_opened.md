# A copied workspace cannot be a source until it is opened

**Found by** the second test pass on the operator's tools, at `18a7ecbb`.

**How it showed.** After `store copy`, a fork or a warm start said that there was no such workspace, and `stepwise checkpoints` did not list it.

**Cause.** Only the opening of a name had the leader take a copy in.

**Fix.** A source that the log lacks is called absent only after a listing that began once it was asked for. If that finds a copy, the leader hands over to take it in.
At first every audit did so unasked, so that `stepwise checkpoints` would list it too. But [that failed long steps](copies_of_other_workspaces_fail_a_long_step.md), so it is still listed only once it has been used.

**Test.** `test_a_copy_can_be_used_before_anyone_has_opened_it`, in `tests/cluster/test_copies_and_namesakes.py`.

**Cost.** The error for a source that does not exist takes one listing, and is `Unavailable` while the store is away.
