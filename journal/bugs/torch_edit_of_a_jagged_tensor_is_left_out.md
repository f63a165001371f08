# A module's edit of its `KeyedJaggedTensor` is left out of training

**Found** at `3369f216`, by trying public reports on other tools.

**How it showed.** `ids[ids >= n] = 0` on `features.values()` had no effect on the step, so other rows trained than in PyTorch. The comparison at `load` passed.

**Cause.** We make the tensor with a ready dict of its features, so that a step need not join them and split them again. In TorchRec that dict holds views of the whole. Ours shared nothing with it.
The same went for weights, lengths, keys, assignments such as `features._values = ...`, and a `JaggedTensor`'s ready offsets. The comparison built PyTorch's argument in the same way.

**Options.** Views for every module would cost each ordinary model a join and a split of all its ids, at lengths that depend on the data. A refusal would stop a common idiom.

**Fix.** The trace watches the tensor's fields and their versions. If any changes, the module is traced again on a tensor that is made as the example was, from values and either lengths or offsets.
That is told how many values each key has, unless the lengths are edited too. Our first version never told it, and the exporter then refused a write to one feature of the dict, which had worked.
PyTorch's side of the comparison is given nothing ready, so it refuses an edit that the watch misses.

**Test.** `tests/with_torch/test_torchrec_idioms.py`: thirteen edits train to PyTorch's weights, and the comparison refuses one when the watch is switched off.
