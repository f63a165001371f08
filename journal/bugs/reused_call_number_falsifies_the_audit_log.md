# A reused call number falsified the audit log

**How it showed.** A hostile client dropped its workspace, and at once sent another request under the same number. The log never gave the drop's
outcome. With a request that is not logged, the drop gets that one's outcome.

**Cause.** The audit log matched answers to requests by a number that the client chooses.

**Fix.** It counts all of a connection's unanswered calls by number. If two share one, each that is logged gets the outcome `unknown`, with the reason.

**Test.** `no_call_is_given_the_outcome_of_another_with_its_number`, in the master's `audit.rs`.
