# Tracing PyTorch's own path, or refusing

**The problem.** `sw.torch.load` told a module that it was compiled, and then tried to show that this had not mattered. It traced up to 16 other paths,
made up counts and values, guarded files and sockets against those, and had steps compare two paths within tolerances. Four bugs of wrong results stayed
open, and each narrowing made the code larger. A fifth was that any error in the comparison with PyTorch accepted the module: one `TypeError` turned it all off.

## The options

| Option | What happened |
|---|---|
| Go on narrowing | 2,800 lines looked for what tracing missed, and [no test of values can tell rounding from a tiny clamp](bugs/torch_tiny_change_before_a_choice_is_unseen.md) |
| Capture eagerly, with each read as a guard | In a prototype, all four TorchRec models failed a guard on 10 of the next 10 batches, and 22 of 27 public models had the batch's size built in |
| Keep `torch.export`, and pin each thing that a path can depend on | Chosen. [The guide](../docs/pytorch.md#how-the-trace-is-held-to-pytorchs-path) has the four rules |

## Decisions within that

- **Reviewed functions, not packages.** With no exception to the first rule, BERT, GPT-2, Llama and T5 are refused. The prototype trusted whole packages, and left
  their calls out of the transcript. Transformers' models ask in 168 places, which nobody had read. Now the listed functions are told that they are compiled *in the
  untraced run too*. Both runs then take one path, and the transcript covers all library code. The comparison of values still runs the listed functions' real path.
- **Caught errors are seen by the interpreter's trace hook.** Patching the conversions of symbolic numbers missed `json.dumps(x.item())` and pyarrow, which raise without
  converting. The hook is off while PyTorch works. The profile hook likewise sees clocks, fresh entropy and seeded generators in this thread alone. A search of the code for
  names such as `time` had only ordered a second trace, which `default_rng().random() < 1e-9` passes.
- **Poison notes every use,** `isinstance` included. With a bare `object()`, `n + 1 if torch.is_tensor(n) else zeros` would look as if it never read `n`.
- **Another thread's changes** to an object with a lock or a queue are spared only if no code that ran in this thread names that attribute. Sparing all of them would pass a
  warm-up counter under a lock.
- **Stand-ins.** A module on the meta device has no values, and the untraced run needs some for its kernels. Running it on meta tensors would pass `is_meta` tests and fail on
  selections. So the run is checked call by call and stops before a read that the trace lacks, and `.item()` gives a number that prints as dots. An operation on a huge weight
  computes only its shapes.
- **The comparison** is left out only by what the program is: no values, too large, or random integers. Any failure refuses, and an error of our own is raised. An example of one row that
  BatchNorm cannot take is doubled, where it used to be skipped. A trace for a short length that is refused now fails such a step, unless PyTorch itself raised.
- **Other initializers.** A meta table that a constructor had drawn with `std=0.01` started with 1, and only the guide said so. PyTorch counts writes even on the meta device, which gives
  most away. It counts none through `.data`, so the constructors' names are searched as well. That can refuse a table needlessly, and `init=` settles it.

## What went wrong on the way

- Telling a TorchScript part's ATen calls from a user's by the calling frame failed, since both come through `OpOverload.__call__`. A traced ATen call is now optional in the run, and its
  result counts as a tensor from elsewhere.
- A function mode on top of the others hid the caller of `max(len(x), 1)`, and a length of 0 went unchecked. An old test caught that.
- torchvision's ViT spells a length out in the message of `torch._assert`, so messages are not compared.

## A second attempt to break it

Sixteen modules in the idioms of ranking were trained beside PyTorch on batches of 1 to 70 rows. None trained wrongly, and one was refused, rightly: TorchMetrics reads values. These holes were closed.

| Hole | The rule now | Not chosen |
|---|---|---|
| A test for the tracer, combined with one of a length or an item | The untraced run may come to no instruction that no trace came to | Equal sequences of instructions, which a warm cache breaks. Following every library, since those may check only the lengths that are plain numbers |
| A branch on a tensor's text | Text is made only on a line that prints, logs or raises | A subclass of `str` that refuses comparisons, which an f-string turns into a plain one |
| State in large arrays | A checksum before and after the call | Making them read-only, which other threads would notice |
| State in queues, files and native objects | The user's code may name one only where it keeps no result | Comparing pickles, which most of them lack |
| A stream or a logger that reads the clock or draws an id was refused | What other files do for a line that prints or logs is not the module's | A list of logging libraries |
| A length's guard was lifted if two traces agreed on made-up values, and `where(x.max() > 2, wrong, 0)` agreed | The operands of each selection, comparison, clamp and product must agree too | Never lifting one, which fails the last batch of any module that ends in `squeeze()` |

Python 3.12 and 3.13 each left out a frame's first instructions, which would have refused any module. A small copy of the hooks, without PyTorch, showed that and its cure on both. The tests run on 3.11 alone.

## What is still trusted

The list of reviewed functions, and that installed helper libraries do not combine a test for the tracer with one of a length. That a difference at a short length shows in some result or operand, for made-up values.
That `type(x.item()) is float` is not how a file that names `SymInt` finds the tracer. [A write through `.data` to a meta weight](bugs/torch_write_through_data_to_a_meta_weight.md) can still go unseen.

## The old tests

Each stays, or shows its refusal. Those of made-up calls became `test_logging.py`: the module that counts is refused, and nothing reaches its file, thread, socket or database. Those of other paths
show a refusal, or PyTorch's own result.

A second reader compared them with those of `1ba85748`. Three cases had been dropped, and are back in `test_logging.py`: a handler that opens its file late, a memoized file, and text that is not yet flushed.
Those of workers, locks and wrapped logs in made-up calls all had a module that counts its calls, whose refusal is shown.

## The time of a load

Processor time for TorchRec's DLRM_DCN with meta tables, on a busy shared machine, so the figures are rough.

| | 8 tables | 100 tables |
|---|--:|--:|
| `1ba85748`, one run | 10.3 s | 48.0 s |
| With the four rules | 4.9 s | 23.6 to 25.6 s |
| A feature's offsets as one operation, one run | | 21.8 s |
| And no garbage collection during a trace, three runs | | 16.7 to 18.1 s |

PyTorch finds the shape of a `cumsum` through a square mask, symbolically and for each feature, which was 15% of a profile. The new operation translates into the same nodes.
Collection took 3.2 s, and the peak of memory rose by 1% without it. A callback that timed the collector also had four of six loads refused for reading the clock, which is how that was found.
Most of what is left is the exporter's two passes.
