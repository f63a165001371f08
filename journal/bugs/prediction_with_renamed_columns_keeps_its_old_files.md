# A prediction with renamed columns kept its old files

`sw.predict` reported success for a folder whose columns had other names.

**Cause.** The hash of its work left the fetches' names out.

**Fix.** It has them, so the call is refused.

**Test.** In `tests/cluster/test_predict.py`.
