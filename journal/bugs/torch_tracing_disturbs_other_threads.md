# Tracing a module disturbed other threads

**How it showed.** While one thread added an evaluating call to a graph, another's training call found the module in evaluation mode, and failed inside the exporter. A thread that used an
`autograd.Function` meanwhile had the module refused, and its `inference_mode` did not take effect.

**Cause.** Tracing sets the module's mode and replaces some of PyTorch's functions, for the whole process.

**Fix.** Loads and calls of models take turns, and those replacements hold only in the thread that traces.

**Test.** `test_a_call_in_another_thread_does_not_take_this_calls_mode` and `test_another_thread_sees_pytorch_as_it_is_meanwhile`, in
`tests/with_torch/test_plain_state.py`.
