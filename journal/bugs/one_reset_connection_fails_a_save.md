# One reset connection failed a save

**How it showed.** `test_saves_outlive_requests_that_fail_or_hang` failed now and then. A save on S3 raised `SaveUnfinished` at once, because the connection that carried its manifest was reset.

**Cause.** The S3 client tries a request again after a reset only if it takes that request to be idempotent, and a conditional write is not.

**Fix.** A reset now counts as a request that was not sent, as it did for large writes. Callers already allow for a name that their own earlier try has taken.

**Test.** `a_record_is_sent_again_if_its_connection_is_reset`, in `crates/checkpoint/tests/store.rs`.
