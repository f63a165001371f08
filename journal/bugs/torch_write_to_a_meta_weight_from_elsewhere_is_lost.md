# A write through `.data` to a weight on the meta device can go unseen

**How it showed.** If code that `sw.torch.load` cannot find writes through `.data` to a weight on the meta device, the table starts from its default values, as it would in PyTorch. Pass such an initialization as `init=`.

**Found** by the review of the project's records. **Cause.** The write leaves nothing behind: the module pickles to the same bytes without it. Only a refusal of every meta weight without `init=` would catch it, and that would refuse ordinary large models.

**A second attempt, and why none can succeed.** We compared two meta tables, one with `weight.data.normal_(std=7)`. They agreed in the version of the weight and of its `.data`, the use counts of the tensor and its storage, their attributes, their referrers and the pickle's length. The write did not advance the generator either. `load` is given the same object in both cases, so it must refuse both or neither. To watch PyTorch from the time that Stepwise is imported would slow every operation of the process, and still miss a write from before the import.

**A third look.** `load` could search more code for such a write: every function in the process, or a notebook's history. That cannot tell which module a line wrote to. One `p.data.normal_()` for any other model would then refuse every meta table.

**A fourth attempt, which was built.** A watch need not slow every operation. We replaced the descriptor `torch.Tensor.data` by one that gives `detach()` for a meta tensor, so that PyTorch counts the write.

| The write | With the watch |
|---|---|
| Anywhere, after the watch began | Refused |
| Before Stepwise was imported | Lost |
| Before the module was copied, as `nn.TransformerEncoder` copies its layer | Lost: the count starts again |
| Before it was pickled | Lost: the bytes are those of a module with no write |

The first two losses could be refused with more patches. The last cannot, short of refusing every meta module that has been pickled. And the watch would change PyTorch in every process that imports Stepwise,
through an import hook. `.data` took 2.0 µs for 0.6, and a backward pass on the meta device after `weight.data.clamp_()` raised. It would break other code and leave the bug open, so it was left out.

**Fix.** Since `load` cannot tell, the program says. A meta weight takes its layer's default only with `reset_parameters=True`. That word is not needed for a weight that `init=` names,
for a warm start that uses none of the default, nor for a TorchRec table, whose configuration is already a declaration: TorchRec's own sharding starts it from that too. A write that can be found is still refused, with or without the word.

**Cost.** One argument, in a program that builds plain layers on the meta device and starts them cold. We know of no narrower refusal that is sound, for the reasons above.

**Test.** `test_one_with_no_sign_of_such_a_write_takes_its_default_only_on_the_programs_word` and the test after it, in `tests/with_torch/test_modules.py`.
