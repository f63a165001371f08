# A module that only logged a tensor's values was refused, and some that used them were not

**How it showed.** `if self.calls > 100 and h.isnan().any(): log(...)` was refused, and so on the meta device was a `try` that logged `float(h.mean())`. Both had
trained correctly. Meanwhile a branch on values in every hundredth call was dropped in silence. So was one on `torch.allclose` after a warm-up, or a use of `numpy()` then.

**Cause.** A trace stops at the first question about values, so what follows was guessed from how often that happens. Two of the tracer's errors were not recognized.

**Fix.** The module is traced once for each way to answer its questions, and the programs must compute the same. An `if` that only raises is taken not to, and
those that only make calls share one answer, so a check of each of many features takes two traces. Numbers cannot all be tried. So `float(x)` and `x.numpy()` get
made-up ones only in a call whose result is dropped, or in a local that only such calls use, and must change no more state. These traces write no files.
The same is done for a later call that catches such an error, or asks anything, where the first did not.

**Test.** `test_values_may_be_read_only_to_be_logged_or_checked`, `test_values_that_may_change_a_result_are_refused` and
`test_so_is_a_branch_that_only_an_occasional_call_takes`, in `tests/with_torch/test_questions.py`.

**Cost.** Up to 16 traces where there was one that failed. A module with more paths than that, or that keeps such a number in
an attribute, is still refused, unless only an occasional call does so, which is taken for logging. `x.item()` can be kept.
