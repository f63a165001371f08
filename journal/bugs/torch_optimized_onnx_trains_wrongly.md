# An optimized ONNX file trained wrongly

**How it showed.** A gain that started at 1 was never trained, and a gradient passed a `detach` that was followed by two views.

**Cause.** The checks looked only at the notes of the nodes that were left, and the node that named the weight or the `detach` had
gone too.

**Fix.** A note that mentions a call with no node shows that the optimizer removed something. Training is then refused unless
`without_detach=True` is given, and also, if a parameter is absent, unless the weights are listed. An absent parameter alone
proves nothing, since unused and tied ones are absent from every file.

**Test.** `test_a_file_from_which_calls_were_removed_is_trained_only_on_the_users_word`, in `tests/onnx_models/test_training.py`.

**Cost.** Some optimized files that trained rightly now need the user's word.
