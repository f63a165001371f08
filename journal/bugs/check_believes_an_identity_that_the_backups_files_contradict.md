# `check` believes an identity that the backup's files contradict

**Found by** the second test pass on the operator's tools, at `18a7ecbb`.

**How it showed.** A mirror that skips existing files kept the `identity` from before a put-back, and so passed for whole with none of the later saves. So did a copy that had nothing but `identity`.

**Cause.** The commands read only the life that `identity` names.

**Fix.** It is a flaw if that life has no fence, or if a cluster has written in a life that replaced it. `check`, `copy` and `put-back` all say so. A store can still be put back onto itself, which is how an operator returns to an earlier life.

**Test.** `test_an_identity_that_the_backups_files_contradict_is_not_believed`, in `tests/cluster/test_store_evidence.py`.
