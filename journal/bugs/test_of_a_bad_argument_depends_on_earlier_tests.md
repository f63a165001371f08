# A test of a distribution's check fails after a test that compiles

**Found by** a run of all the tests that need PyTorch.

**How it showed.** `test_and_a_bad_argument_fails_the_step` did not raise. It passes alone.

**Cause.** The first `torch.compile` in a process turns off every distribution's check of its arguments. The module then makes no check, in PyTorch or here, so the product was right.

**Fix.** A fixture turns the checks on before each test. The test is unchanged.

**Test.** That test, after any that calls `torch.compile`.
