# Ties in a sort refused a correct module

**How it showed.** `load` refused a module that shuffles by `torch.rand(n).argsort()`, or sorts a mask, although 0.2 trained it rightly.

**Cause.** The comparison holds draws fixed, which makes them all ties. PyTorch leaves the order of ties open, and the translation keeps it.

**Fix.** During the comparison, PyTorch's `sort` and `topk` keep the order of ties too.

**Test.** `test_ties_whose_order_pytorch_leaves_open_are_not_taken_for_a_difference`, in `tests/with_torch/test_comparison_at_load.py`.
