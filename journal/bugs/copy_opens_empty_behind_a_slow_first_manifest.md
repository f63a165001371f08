# A copy opens empty behind a slow first manifest

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** A job connected to `w` just before `stepwise store copy` brought `w`, and the leader's first manifest of it was slow. The command said "Copied", and the job trained from first values.

**Cause.** The leader's manifest landed last, and outranked the copy's. If the copy's was the higher, the job still opened the empty workspace.

**Fix.** A copy outranks all of the present term, and the leader looks for one after its first manifest has landed. [A copy's place in the order](../a-copys-place-in-the-order.md) has the rule and its cost.

**Test.** `test_a_copy_is_not_hidden_by_a_first_manifest_that_is_on_its_way`, in `tests/cluster/test_copies_and_leaders.py`.
