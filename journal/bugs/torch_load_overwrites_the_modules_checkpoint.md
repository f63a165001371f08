# Loading a module destroyed the checkpoint that it writes now and then

**How it showed.** A forward pass called `torch.save` on every thousandth call. After `sw.torch.load`, last night's file at that path could not be read.

**Cause.** To see whether a counter matters, the module is traced with it far ahead, and that runs the module's code on tensors that have no values.

**Fix.** `torch.save` does nothing while a module is traced or compared. In a call that is far ahead, files that are opened for writing are the null
device, none is removed or renamed, and no folder is made: an empty `step-806400000` would pass for the latest checkpoint. Other threads are not affected.
What it logs in other ways [is held back too](torch_load_logs_made_up_values.md).

**Test.** `test_a_checkpoint_that_the_module_writes_now_and_then_is_left_alone`, in `tests/with_torch/test_plain_state.py`.
