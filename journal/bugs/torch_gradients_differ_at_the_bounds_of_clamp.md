# Gradients differed at the bounds of `clamp`

**How it showed.** Exactly at a bound, `clamp` and the hinge losses passed the whole gradient. PyTorch 2.14 passes none at a bound
that is a number, and half at one that is a tensor. `fmax` and `fmin` differed at ties too.

**Cause.** The rule used `sw.clip`, which gives a tie to its first operand. PyTorch's samples have no ties.

**Fix.** The rules follow PyTorch. `logit`, which decomposed into `clamp` but does pass its gradient at the bounds, has a rule of
its own.

**Test.** `test_gradients_at_the_bounds_are_pytorchs`, in `tests/with_torch/test_idioms.py`.
