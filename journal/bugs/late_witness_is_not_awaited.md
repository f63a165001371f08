# A log in doubt does not wait for a witness whose copies it has given up

**How it showed.** `zones` 920007967 rolled back 25 unsaved steps, though only one zone had crashed. The first guess was that `cluster/namesakes` had kept two
machines out. It had not: those joins were turned away by a master that did not yet lead.

**Cause.** The only master lost power twice, so its log was in doubt until a witness spoke. The second time, one witness had a join under way, and waited out
its 5 s on a dead connection. The leader waits 4 s for machines to assemble. Meanwhile the other witness's zone crashed and came back empty.

A leader in doubt waited for the machines that hold shards, since the witnesses are among them. But all these steps had only read, so the restarted machines
loaded their copies afresh, and the late machine's were given up. Every holder had then been heard, none was a witness, and the leader rolled back 0.4 s before the witness joined.

**Fix.** The leader waits for the witnesses themselves, until each has been replaced or has had a shard's grace. It still rolls back at once if a shard's
last copy is known to be gone. A shorter timeout for joins would have saved this seed, and left the loss to any witness that is late for another reason.

**Test.** In the coordinator's `tests/copies.rs`, `a_log_in_doubt_waits_for_a_witness_whose_copies_it_has_given_up` fails without the fix, and the next test bounds the wait. No judge has changed.

**Cost.** If the masters resume, steps are unsaved, and the last witness is gone for good though no shard is, the rollback comes after the grace and not after 4 s.
