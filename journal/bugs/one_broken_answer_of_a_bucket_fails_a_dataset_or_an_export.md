# One broken answer of a bucket fails a dataset or an export

**Found by** the test pass on untried promises, at `f863f90e`.

**How it showed.** A listing's answer broke off, and `sw.data.parquet` or an export failed at once. A file's answer stalled, and `sw.serving.load` failed after 15 s.

**Cause.** The S3 client retries only until an answer has begun, and resumes only a file's body that breaks off.

**Fix.** A listing that breaks off is asked for once more. So is a file whose answer stalls, by exports, loads and the commands on stores. Nodes still report such a stall, since the leader asks again within a call's bound.

**Cost.** If a server stalls in every body, a tool fails after 30 s and not 15.

**Test.** `test_one_answer_that_breaks_off_or_stalls_fails_no_tool`, in `tests/cluster/test_bucket_addresses_and_answers.py`.
