# A step with no updates applied one through a shared constant

**How it showed.** A constant was first used inside `g.after(update)`. Every later step that used the constant applied the update, even an evaluation.

**Cause.** A draft was copied into the graph in the scope of its first use, and all later uses shared the copy, with its control edges. An input that
was first declared in such a block did the same.

**Fix.** Drafts are copied in with no scope, and inputs are declared with no control edges. The operations in the block still wait as before.

**Test.** `test_it_does_not_carry_an_update_out_of_the_block_that_first_used_it` in `tests/graph/test_shared_constants.py`. The random programs of
`tests/graph/test_against_numpy.py` meet it too.
