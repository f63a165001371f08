# A PyTorch table that looks untrained loses its values

**Still open.** (wrong answer) A PyTorch table loses values that leave no sign: trainable vectors that look like random draws, when it becomes a table by key, and an unseen `.data` write to a TorchRec table on the meta device. Use `insert` for the first, and `init=` for the second.

**Cause.** Each is what is left of a bug whose ordinary form is refused: [trained vectors in a table by key](../tables-by-key.md#trained-vectors-retrieval-and-hundreds-of-tables), and [a write to a meta weight](torch_write_to_a_meta_weight_from_elsewhere_is_lost.md).

**Why no fix is possible.** `from_pretrained(torch.randn(n, d), freeze=False)` and `nn.Embedding(n, d)` can pickle to the same bytes, as can a TorchRec table with and without the write.
So `load` must refuse both or neither, and in each pair the second is the guide's own program. A table that began as normal draws and has had only a little training is of the first kind.

**Tests.** In `tests/with_torch/test_open_bugs.py`.
