# A fed additive mask of only zeroes hides everything

**Still open.** (wrong answer) A fed attention mask of only zeroes means that nothing is attended to, even if it was meant to be added to the scores. Such a program fails at its first step that masks anything. Pass `mask == 0`.

**Found by** the test pass on clients. It is what remains of [an additive mask taken for its opposite](attention_takes_an_additive_mask_for_its_opposite.md).

**Why no fix is possible.** A 0/1 mask of empty histories and an additive mask with no padding are the same bytes, in the same graph. Each rule that refuses the second refuses the first, which is an ordinary program:

| Rule | What it breaks |
|---|---|
| Fail on zeroes alone | We built this. [A night stopped](attention_mask_of_zeroes_and_ones_fails_on_an_empty_share.md) at the first replica with only new users |
| The same, over all replicas | A short last batch, or one request. It also makes replicas wait for each other |
| Fail until the mask has once had a 1 | A first request of a new user. An evaluation would have to change a variable |
| Refuse floats that are fed | Every 0/1 mask that is read as float32, which is the default type of an input |

**Test.** `tests/open_bugs/test_open_masks.py`.
