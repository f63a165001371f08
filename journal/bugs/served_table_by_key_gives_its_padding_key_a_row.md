# A server gives a padding key the row that it had before

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** A night added `padding_idx=0` after the key 0 had been admitted. Training gave zeroes for it, and a server the old row.

**Cause.** Training hides the key, and it stays in `NAME/keys`.

**Fix.** `load_weights` takes the module's padding key out of its copy of the index. `key_slots` has only arrays, so it takes the table's `padding`. If tied embeddings differ in their padding, a server cannot tell which applied, so a step is refused if that key has a row.
We did not have steps evict the key: that would race with an admission to its bucket.

**Test.** `tests/torch_programs/test_padding_keys.py` and `tests/with_torch/test_served.py`.
