# Overlapping saves fail on a store that answers

**Still open.** (other) On a store that takes about 1.5 s over every request, saves of one workspace that overlap can raise `SaveUnfinished`, saying that it does not answer. Make one save at a time.

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** One save of 3 MB took about 20 s, and succeeded. Of six that began 5 s apart, some failed after more than 30 s. No request had failed or hung.

**Likely cause.** `WorkspaceDurability::advance` in `crates/coordinator/src/durability/workspace.rs` has `give_up_on_store` refuse any reply that has waited 24 s for its manifest and that one's inspection, whatever headway those make. A save must first wait out the manifest and the inspection of the save before it, and each is a chain of requests.

**Test.** `test_overlapping_saves_succeed_on_a_store_that_answers_slowly` in `tests/open_bugs/test_open_slow_saves.py`.
