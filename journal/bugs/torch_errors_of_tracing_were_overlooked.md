# Some errors of tracing were overlooked, and with them the rest of a forward pass

**How it showed.** On the meta device, a `try` that branched on `x.item()`, looked it up in a dict or formatted it was translated as its `except`. After a warm-up,
all that followed `f"{x.item():.3f}"` was dropped, as were an assignment to `.data`, a hook on a gradient and the freezing of a layer that had been used. So was a branch
on values in a `try`, if only a flag told later calls from the first. And `round(x.item())` raised `TypeError` from `load`.

**Cause.** What is done with an item goes past PyTorch's modes, where errors were noted. A later call that failed in an unknown way was taken to have an impossible count.
The questions of a later call were judged only if some state kept moving.

**Fix.** The conversions of an item are watched too, and a `TypeError` that names one of the tracer's types counts as a want of values. A later call that does what has
no translation is refused, though an occasional hook is taken for logging. The second call's questions are judged even if nothing moves.

**Test.** `test_an_error_that_is_caught_from_the_use_of_an_item_is_noticed`, `test_a_later_call_that_cannot_be_traced_is_not_taken_to_be_the_same`,
`test_so_is_one_that_only_a_flag_tells_from_the_first` and `test_an_item_may_be_rounded`, in `tests/with_torch/test_questions.py`.

**Cost.** `math.isnan(x.item())` in a `try` on the meta device is refused even if it only leads to a log, as it is with `float(x)`. Use `x.isnan()`.
