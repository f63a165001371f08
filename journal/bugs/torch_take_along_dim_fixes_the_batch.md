# `take_along_dim` fixes the size of the batch

**How it showed.** A ranker that chose each example's head with `take_along_dim` failed every step whose batch was not as long as the example, with "the module's code needs a fixed length".

**Cause.** PyTorch's native code for it asks for plain numbers, which makes the exporter fix every length.

**Fix.** If a length varies, it is traced as the `gather` that it stands for.

**Test.** `test_take_along_dim_lets_the_batch_vary`, in `tests/with_torch/test_idioms.py`.

**Cost.** None.
