# Later steps overtook one whose variant could not be compiled

**How it showed.** A step that fed an intermediate tensor got `Unavailable` while its variant was being compiled. The next step committed,
so steps submitted as 1, 2, 3 committed as 1, 3, 2.

**Cause.** `submit` made a plain failed future, and the native client, which keeps the streak, never heard of it.

**Fix.** Such a failure now breaks the streak, and looking at its future ends that, as for any other step.

**Test.** `test_no_step_overtakes_one_whose_variant_could_not_be_compiled`, in `tests/client/test_losses.py`.
