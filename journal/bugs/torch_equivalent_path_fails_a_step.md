# A path that is equivalent can fail a step

**How it showed.** Two modules that compute in another way when they are not compiled used to train correctly, and now get "PyTorch would take a branch". One returns
what is left of large terms that cancel. The other calls one helper with dropout, on its rows in another order.

**Cause.** A step [compares the two paths' results](torch_branch_that_the_example_does_not_take.md). It allows a thousandth of an output's largest element, which here is itself rounding. It gives
the draws of one line the same mask, which here falls on other elements.

**What was left open.** The step fails before it changes anything, and names the line. Each remedy that was considered would let a wrong path pass in silence, which is worse. An allowance that grows with the
terms would be in the thousands for logits that are masked with -1e9. Comparing again with dropout that keeps everything would not tell dropout before a linear layer from dropout after it.
Leaving a path unchecked if it permutes what it drops out would miss one that really does reorder its rows.

Two more remedies were built, and each passed its own test. One compared the paths again in float64 when they differed. It then also let a variance of `mean(x²) - mean(x)²` pass for PyTorch's
`var`, and the step gave -16 for 0.65. The other had a mask follow the elements by their rank. That fails as before once two rows are equal, as they are for an id that a batch repeats, and it sorts
all that is dropped out, twice in each step.

**Test.** `test_an_output_may_be_nothing_but_rounding` and `test_one_line_may_drop_out_the_same_elements_in_another_order`, in `tests/with_torch/test_other_paths.py`. A fix must also pass
`test_but_not_rounding_that_pytorchs_own_path_avoids`.

**In the end.** It is gone with [the four rules](../tracing-pytorchs-own-path.md). Only PyTorch's path is in the graph. See `test_of_two_ways_a_step_takes_pytorchs`.
