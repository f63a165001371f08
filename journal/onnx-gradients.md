# Gradients that an ONNX file cannot vouch for

**Problem.** The guide had a column of things that were lost in silence if the file did not show them. With the older exporter a lost `detach` made one update
8.356 where PyTorch's is 4.178. And every refusal was the optimizer's, so `sw.grad` and a hand-written update passed them all.

| Option | Verdict |
|---|---|
| Fail a step at an exact tie | No. After a ReLU nearly every batch has one |
| Keep a set of doubtful nodes in Python, and search it in `sw.grad` | No. Branches and loops have graphs of their own, which the search would have to follow |
| An operation, `no_gradient`, whose gradient is an error | Chosen. It is refused exactly when a gradient passes through, so a head on a frozen model still trains. It replaced a hand-written search for what `no_grad` blocks reach |
| Refuse every gradient of every exported file | The only rule that needs no word from the user. Not chosen, since files with notes are a documented route that trains correctly |

**What the notes show,** from exporting nine modules with PyTorch 2.14. `set_grad_enabled` shows as a block. An `autograd.Function` shows as a `forward` that is no
module's, or, if it returns its input, as a view that the line did not write. We had guessed that full notes show everything. They do not: a tensor's hook,
`detach_()` and `inference_mode` leave no trace, like `requires_grad=False`. Those rest on `trainable=`, without which no optimizer trains the model.
The exporter itself crashed on `.data`.

**Cost.** Files from the older exporter, and those whose notes or stack traces were stripped, no longer train. Our own example and fixtures were such files, and are
two to eight times as large with their notes.

**A second attempt to break it,** with 42 real exports. Three more gradients were wrong in silence, and the file showed each: one through `.item()`, an `autograd.Function` on a line that also
has a `view`, and `detach_()` on a line that computes something. Views are now counted against those that their line spells out. BERT, `super().forward(x)` and `self.part.forward(x)` were refused needlessly,
and now train, unless that line calls something else that could be an `autograd.Function`. A `view` to the same shape in a helper is still refused, since it looks like one. Backward hooks, `inference_mode`
and frozen weights left no sign in any note.
