# A killed copy is refused when it is run again

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** The command was killed just after it had sent its manifest. The next try said that the store "has or has had" that name. If the term had ended meanwhile, that manifest did not count yet.

**Cause.** The command refused any manifest of the name, its own too.

**Fix.** If every manifest there is a new copy's, with the very bytes that it would write, it goes on from the last. So a finished copy can be repeated too, until a cluster has taken it in.

**Test.** `test_a_copy_that_is_killed_after_its_manifest_can_be_run_again`, in `tests/cluster/test_copies_and_leaders.py`.
