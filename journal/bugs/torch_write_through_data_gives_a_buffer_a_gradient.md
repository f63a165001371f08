# A write through `.data` gave a buffer a gradient

**How it showed.** After `self.mean.data.add_(h.mean(0))`, gradients passed through `self.mean` into `h`. 0.2 had refused this. A module with real
values was refused by the comparison, and one with a meta table trained wrongly.

**Cause.** Whatever a gradient was written into gained one under all its names, although `detach` parts a name from the others.

**Fix.** Aliases remember the `detach` that they came through. A write through one stops the gradients of its operands, and is refused if that alias
is then used. A write to the base gives such aliases no gradient.

**Test.** Three new cases of `test_gradients_stop_where_they_do_in_pytorch`, and the test of a detached alias that is used, in
`tests/with_torch/test_stopped_gradients.py`.
