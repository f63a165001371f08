# A revocation goes with its last record

**Still open.** (other) A revoked user is let in again if an older backup is put back while the masters' log and every agent are gone. Revoke them again after such a put-back.

**Found** by reading, while [the known gaps](../known-gaps.md) were judged.

**Cause.** The store, the log and each agent keep a revocation. If the store is lost with the others, the cluster is in every byte one that never had it, so no fix is possible. If the store is still readable, `put-back` could carry its revocations over. That was not tried.

**Test.** `tests/open_bugs/test_open_revocations.py`.
