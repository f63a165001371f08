# Some later calls of a module still differed from its first

**How it showed.** Each of these loaded, and trained otherwise than in PyTorch:

- A counter chose a branch between two counts, in the second half of a period, or by a tensor's values after a warm-up.
- An attribute kept the size of the first or the largest batch, or counted rows for a warm-up.
- A function under `lru_cache` drew a fixed projection, or kept a weight's first value.
- The forward pass made its own NumPy generator, read the clock, or called `torch.manual_seed` before a draw.

**Cause.** Only one count far ahead was tried, and a failure to trace it was forgiven. A varying length was not taken for a number. The last two kinds
change no attribute. The comparison with PyTorch holds draws fixed, and takes PyTorch's disagreement with itself for rounding.

**Fix.** Two neighbouring counts far ahead are tried, and then the counts around the first three numbers that a counter is compared with. If both far calls
branch on values, that is no occasional log, and the module is refused. A kept length is changed as a counter is. A memoized tensor, or a mention of a
generator or a clock, is a reason to trace a second call. `torch.manual_seed` is noted and not obeyed, and refuses a module that draws.

**Test.** `test_state_that_changes_a_result_is_refused`, `test_so_is_state_that_follows_from_a_varying_length` and
`test_a_seed_that_the_forward_pass_sets_is_refused_if_anything_is_drawn`, in `tests/with_torch/test_plain_state.py`.

**Cost.** One more trace for a module with a counter, and three for each number that it is compared with. At first a module that branched on values after
a warm-up was refused even if that was only to log. [That is mended](torch_logging_of_values_is_refused.md).
