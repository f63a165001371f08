# Loading PyTorch models through torch.export

Of 15 models from public libraries, the route through ONNX trained 6 correctly, refused 6 and trained 3 wrongly. ONNX is a
format for inference. `torch.export` keeps what training needs, so `sw.torch.load` is built on that.

## The shape of it

| Question | Options | Choice, and why |
|---|---|---|
| Whose gradients? | Export PyTorch's backward pass too, or differentiate our own operations | Ours. The result can then be composed with any loss, and lookups get sparse gradients. The price is that a decomposition may have another gradient than the operation, as a norm does at 0. Those operations have rules of their own |
| When to export? | Once, with lengths that vary; or for each call | Once, and again only if a call breaks that program's guards. A module that branches on a length is then right for each fixed length |
| What do the rules see? | PyTorch's graph, or plain data | Plain data, so that `./check` can run exported programs without PyTorch's 6 GB |
| How do buffers get updated? | A control edge from the update to the outputs; a list that the user passes; or at compile time | At compile time: a step that uses any node of a call gets its updates. A control edge would put a round trip to the parameter task in the middle of the forward pass |
| Convolutions | A kernel; shifted slices; or a gather of windows | A gather of whole rows with the channels last, and one matrix product. It needs no new operation, and its gradient is one scatter |

One step may call a model twice, as a model with two towers does. A step reads every variable as it was before, but in
PyTorch the second call sees the first one's buffers. So the second call is translated again with those as its buffers, and
the planner merges the copy. If its *result* depends on them, as with spectral normalization, the step is refused.

## What the exporter drops without a word

- `run_decompositions` turns `detach` into an alias, and inlines `no_grad`. Replacing `detach` by an operation of our own was the
  first plan, and would have lost writes through the alias, such as `buffer.data.mul_(0.9)`. So the alias stays, and each
  *use* of it gets the operation.
- An `autograd.Function` is traced through its forward pass, so a gradient reversal would have trained the wrong way. It is
  noticed while tracing, and refused. So are backward hooks.
- Tracing leaves fake tensors in a module's plain attributes. DeepCTR's AutoInt could not be copied afterwards. The attributes
  are now put back, and a counter among them gets a warning.

`len(x)` makes Python ask for a plain integer, which fixes the batch's size in the program. RTDL's FT-Transformer then worked only
on the example's batch. While a module is traced, `len` in its own source files now gives the symbolic length.

Two common things could not be exported at all. `.data` is now traced as `detach`. `nn.TransformerEncoder` looks at its mask's
values to see whether it is causal, which only chooses a kernel, so that test is answered with "no" and the mask is applied.

## Tables on the meta device

A meta tensor has no values, and the calls that initialized it have left no trace. So the module's `reset_parameters` is run
again under a recorder, and a last call of `normal_`, `uniform_` or `fill_` becomes the variable's initializer. The initializer
also names the padding row, which it [leaves at zero](bugs/torch_warm_start_brings_back_a_random_padding_row.md).

## What the checks found

PyTorch's operator samples found one difference in gradients. When `index_put` or `scatter` writes one place twice, our own
scatter gives the gradient to the value that stays, which is the true derivative. PyTorch gives it to both. The rule now does as
PyTorch does. Exporting each sample by itself took half a second, nearly all of it a fixed cost of `run_decompositions`, so an
operator's samples go into one module.

The [table of models](../docs/pytorch.md#models-from-public-libraries) was timed on a quiet machine of 32 cores, eight models at
a time, each on four cores of its own, with the rules as of `cc30bfa` or a little before. FT-Transformer failed in that run, for its use of `len`, and has no row.

Seventeen more models were then tried that the rules had not been written for. Nine agreed at once. Four were refused for five
operations between them, which were added: a Swin transformer, Mixtral, and two uses of TorchRec's jagged tensors. Torch-RecHub's
SASRec builds its positions with NumPy, and so needs inputs of a fixed batch. Its MIND draws random numbers, so it could not be compared. The predictions of DeBERTa and of a ResNet
differed by 2e-4 in float32, and agreed in float64, so that is rounding.

Packed sequences are still refused. Their shapes depend on values in ways that PyTorch's own recurrent modules branch on.
