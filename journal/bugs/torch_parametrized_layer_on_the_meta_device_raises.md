# A parametrized layer on the meta device raises PyTorch's own error

**How it showed.** `sw.torch.load` of `parametrizations.spectral_norm(nn.Linear(3, 3))` on the meta device raised a `RuntimeError` about serialization, even with `init=` for every weight. So did `weight_norm`.

**Cause.** To learn what the bias starts as, `reset_parameters` is run on a shallow copy of the layer, and a parametrized layer refuses `copy.copy`.

**Fix.** Its weights are refused by name unless `init=` gives them, as is any other for which nothing says how to start. Copying the layer by its attributes was tried, but
`reset_parameters` then runs the parametrization, which fails on a large weight.

**Test.** `test_a_parametrized_layer_on_the_meta_device_must_be_given_its_first_values`, in `tests/with_torch/test_modules.py`.

**Cost.** Its bias needs `init=` too.
