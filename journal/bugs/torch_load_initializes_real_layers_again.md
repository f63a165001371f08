# Loading initializes real layers again

**How it showed.** A module had a table on the meta device, and a `reset_parameters` that also went through a plain list of its real layers. `sw.torch.load` gave those layers new values,
in the module and in the graph, so their trained weights were lost.

**Cause.** `reset_parameters` runs on a copy with scratch weights, but the copy's lists and plain attributes are the original's.

**Fix.** A write to a real weight anywhere in the loaded module goes to a copy, an assignment to its `.data` is skipped, and one that is replaced is put back. If the last write to the
meta weight itself comes that way, it needs `init=`: it used to start from an earlier draw.

**Test.** `test_finding_a_tables_first_values_leaves_the_real_layers_beside_it_alone`, and the next two, in `tests/with_torch/test_modules.py`.

**Cost.** None.
