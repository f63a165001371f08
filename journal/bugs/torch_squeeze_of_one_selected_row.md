# A squeeze of one selected row worked on other axes than in PyTorch

**How it showed.** When a mask selected just one row, `x[mask.nonzero().squeeze()].mean(0)` averaged over the rows, and PyTorch over the columns.

**Cause.** The exporter never drops an axis whose length depends on the data, and records nothing about it.

**Fix.** A module with such a squeeze is traced for one row, with the axis kept and with it dropped. Unless the two programs are seen to agree on made-up
inputs, a step that selects one row fails, and says to name the axis.

**Test.** `test_a_squeeze_of_one_selected_row_fails_the_step_just_if_it_matters`, in `tests/with_torch/test_varying_lengths.py`.

**Cost.** Such a module is traced two or three times more.
