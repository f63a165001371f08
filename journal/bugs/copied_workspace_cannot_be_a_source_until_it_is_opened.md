# A copied workspace cannot be a source until it is opened

**Found by** the second test pass on the operator's tools, at `18a7ecbb`.

**How it showed.** After `store copy`, a fork or a warm start said that there was no such workspace, and `stepwise checkpoints` did not list it.

**Cause.** Only the opening of a name had the leader take a copy in.

**Fix.** The audit of the manifests does, within 5 s. A source that the log lacks is called absent only after a listing that began once it was asked for.

**Test.** `test_a_copy_can_be_used_before_anyone_has_opened_it`, in `tests/cluster/test_copies_and_namesakes.py`.

**Cost.** The change of leader comes after the copy, and no longer at its first opening. The error for a source that does not exist takes one listing, and is `Unavailable` while the store is away.
