# A gradient that was taken inside `forward` was differentiated again

**How it showed.** A module that perturbs its activations by `torch.autograd.grad`, as adversarial training does, trained as if it had passed
`create_graph=True`. A call of `backward` was dropped. Only a module with real values was refused.

**Cause.** The exporter records the backward pass as plain operations, with nothing to say that autograd did not follow them.

**Fix.** The results of `torch.autograd.grad` are detached unless it creates a graph, and `backward` is refused.

**Test.** Two new cases of `test_gradients_stop_where_they_do_in_pytorch`, and `test_a_backward_pass_inside_the_forward_pass_is_refused`, in
`tests/with_torch/test_stopped_gradients.py`.
