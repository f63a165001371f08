# Five ordinary modules are refused, or fail with no cause

**Found** at `3369f216`, by trying public reports on other tools.

| The module | Cause | Fix |
|---|---|---|
| Has a Triton kernel that never runs, and calls `torch.clamp` | A default argument of Triton's `clamp` is a native object, and any use of that name counted as a use of it | A default counts only if its own function has run, and nothing in Triton is searched |
| Has TorchRec's `PositionWeightedModule` | It asks whether FX is tracing, and only the trace heard yes | Both runs hear no, as for the other such questions |
| Has an `EmbeddingCollection` on the meta device | Its constructor runs `init_fn` even there, which looked like someone else's write | That write is expected |
| Makes a `KeyedJaggedTensor` from offsets | TorchRec's `len(offsets)` fixed the size of the batch | It is given the lengths. A `len` that varies was not enough: the next line's `view(-1, stride)` hid the number of keys |
| Is given a batch size for each key | The example was cut as if all keys had one, with a bare error or in silence | It is refused with the remedy. Giving each example its own ids would be right for a pooled collection, but not for a module that reads the inverse indices |

**Test.** `tests/with_torch/test_torchrec_idioms.py` and `test_unused_kernels.py`.
