# A module that `sw.torch.load` refuses as differing from PyTorch is accepted, and trains wrongly, once its table is on the meta device

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** A module that differs from PyTorch was accepted with its table on the meta device.

**Cause.** The comparison was left out for weights with no values or too many, and for random integers.

**Fix.** It is always made, on the stand-ins of `_verify/stand_ins.py`, and integer draws are held fixed on both sides. Refusing huge tables that are used whole was tried first, and refused a softmax over all items, so those are compared in miniature. The test pass on this fix found right modules that have no miniature, since their code has the table's length in it. Those are now compared whole.

**Test.** `test_it_is_refused_just_if_it_differs` in `tests/with_torch/test_stand_ins.py`. The comparison needs PyTorch.

**Cost.** Such modules load more slowly, and one whose dense weights take over a twelfth of the machine's memory is refused.
