# Importing ONNX

## The problem
ONNX computes shapes as ordinary tensors (`Shape`, `Gather`, `Concat`, `Reshape`), while a Stepwise graph needs
ranks and axes when it is built, and a batch whose length differs by replica.

## What we did
While tracing, a value is a constant, a tensor, or a short list of elements of which some are lengths that vary.
Constants are folded by running the same rule on the serial interpreter. A NumPy twin of each rule was the
alternative: it would be twice the code, and conformance would then test NumPy. Operations that only move
elements are run on numbers that stand for the elements, so they need no second rule either.

No kernel was added. Operations that the standard defines by others, such as `Attention` and the losses, are
traced from that definition.

## Which initializers are trained
We first took every float initializer with an axis. PyTorch's default export showed that to be wrong: its optimizer
turns attention's scale into an initializer of shape [1], named just like the weights that it transposes, and we
would have trained it. The exporter leaves notes on what is a parameter and what was folded from one, and those
now decide. The rule of thumb is left for models without them.

## What the node tests found
The first run passed 1,253 of 2,228 cases and failed 68. Most were one mistake: a definition that depends on its
attributes was given references to attributes instead of their values. The rest:
- `LogSoftmax` must be accurate relative to log-probabilities as small as 3e-8, which `x - log(sum(exp(x)))` is not.
  The rule leaves the peak out of the sum and uses `log1p`. `sw.nn.log_softmax` keeps the faster kernel.
- Twelve expanded cases expect that accuracy from a graph that spells out the inaccurate formula. ONNX's own
  reference evaluator fails them too, and the script now checks that before it calls a case unsound.
- Four `Dropout` cases expect the mask that NumPy's generator draws. Imitating it would serve only the test, so
  `Dropout` is accepted and not claimed.
