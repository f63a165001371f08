# Loading initializes real layers again

**How it showed.** A module had a table on the meta device, and a `reset_parameters` that also went through a plain list of its real layers. `sw.torch.load` gave those layers new values,
in the module and in the graph, so their trained weights were lost.

**Cause.** `reset_parameters` runs on a copy with scratch weights, but the copy's lists and plain attributes are the original's.

**Fix.** A write to one of that module's real weights goes to a copy, and an assignment to its `.data` is skipped.

**Test.** `test_finding_a_tables_first_values_leaves_the_real_layers_beside_it_alone`, in `tests/with_torch/test_modules.py`.

**Cost.** None.
