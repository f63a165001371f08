# An ONNX model's frozen weight trains once `trainable=True` is given

**Still open.** (wrong answer) With `trainable=True`, a weight that was frozen in PyTorch trains, and a tensor's hook is left out. List the weights to train by name, or use `sw.torch.load`.

**Found** by the review of the project's records. **Cause.** The file has the same bytes with and without either, as `test_what_leaves_no_trace_in_the_file_has_no_gradient_by_default` asserts, so no importer can tell.
The default already refuses to differentiate. To refuse `trainable=` too would end all training of ONNX files.

**Why no fix is possible.** Two modules give one file, and the right gradient differs between them. So any rule that reads the file is wrong for one, or refuses both. A refusal of `trainable=True` in favour of a list only moves the word: a list can name a frozen weight, and says nothing of a hook. The refusal by default says that `True` means "every weight, even a frozen one", so what is left is a user who says so and does not mean it.

**Asking for the frozen weights.** We also considered a required `frozen=[...]`, which states a fact about the source where `True` states a wish. It would refuse the guide's own program and `examples/dlrm`,
whose files cannot be told from one with a frozen weight. Each would then be mended by `frozen=[]`, which nothing could check either. So every rule either keeps this bug or stops every ordinary training of an ONNX file.

**Taking the module beside the file.** `trainable=module` could read `requires_grad` and the hooks. But whoever has the module can use `sw.torch.load`, and whoever has only the file is left as before.

**Test.** `test_a_frozen_weight_of_an_onnx_file_is_not_trained` in `tests/with_torch/test_open_bugs.py`.
