# Damaged allowances let a revoked user in

**How it showed.** One flipped bit in the store's file of allowances, and later a lost log, let every revoked user back in and lifted every quota.

**Cause.** Nothing read the file back. A new leader that could not decode it went on with its log's allowances, even if the log was new and had none.

**Fix.** The leader reads the file back every 5 s, and writes it again if it is damaged. If the log never had that file, the ledger notes it, every
user is refused, and the status says why. Nothing supersedes the file meanwhile, since a later loss of the log would then hide the damage. That ends
once an operator has put a sound copy there, or deleted it.

**Test.** In the coordinator's `tests/access`: `damaged_allowances_are_written_again_while_the_log_has_them`, and the test after it.

**Cost.** One small read of the store every 5 s, once any allowance has been set. Users are kept out while the only copy is damaged.
