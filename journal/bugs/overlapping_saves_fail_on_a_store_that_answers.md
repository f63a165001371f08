# Overlapping saves fail on a store that answers

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** One save of 3 MB took about 20 s, and succeeded. Of six that began 5 s apart, some failed after more than 30 s. No request had failed or hung.

**Cause.** The leader refused any reply that had waited 24 s for its manifest and that one's inspection, whatever headway those made. A save must first wait out those of the save before it, and each is a chain of requests.

**Fix.** [The 24 s run from the last answer in that chain](../headway-at-the-store.md), until a request fails.

**Test.** `test_overlapping_saves_succeed_on_a_store_that_answers_slowly` in `tests/cluster/test_queued_saves.py`.
