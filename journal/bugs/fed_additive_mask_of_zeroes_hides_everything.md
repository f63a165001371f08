# A fed additive mask of only zeroes hides everything

**Found by** the test pass on clients. It was what remained of [an additive mask taken for its opposite](attention_takes_an_additive_mask_for_its_opposite.md).

**Cause.** A 0/1 mask of empty histories and an additive mask with no padding are the same bytes. So no check of values can tell them apart:

| Rule | What it breaks |
|---|---|
| Fail on zeroes alone | We built this. [A night stopped](attention_mask_of_zeroes_and_ones_fails_on_an_empty_share.md) at the first replica with only new users |
| The same, over all replicas | A short last batch, or one request. It also makes replicas wait for each other |
| Fail until the mask has once had a 1 | A first request of a new user. An evaluation would have to change a variable |

**Fix.** The graph decides, when `attention` is called. A mask of numbers is taken if it only rearranges and combines booleans, integers from outside, and fixed zeroes and ones
(`crates/python/src/masks.rs`). Any other is refused, with the comparison that says what it means. Fed integers, such as a tokenizer's mask, count as 0 and 1, and other values of them fail the step.

**Cost.** A 0/1 mask that is fed or read as floats must be written `mask == 1`. The guides only ever asked for one that is true or false.

**Test.** `tests/graph/test_attention_masks.py`.
