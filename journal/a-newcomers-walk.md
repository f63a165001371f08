# A newcomer's walk through the code

We wanted to know whether a stranger could carry this code on. So an engineer who had only used Stepwise ([for three jobs](three-jobs-from-the-documents.md)) read
`ARCHITECTURE.md` and `CONTRIBUTING.md`, followed one step and one recovery through the code, and then added an operation and a setting. This lists each place where they had to
double back. They read the leader's side of both paths closely, and the client's and the workers' only far enough to check the pointers.

## Following a step, and a recovery

Every function that the two walks in `ARCHITECTURE.md` name exists, and does what is said of it. `workspace/turns.rs` and `workspace/recovery.rs` can be read from top to bottom.

| Where they doubled back | What was done |
|---|---|
| Methods were named without their files, though a struct's methods are spread over a folder of a dozen. A search finds six functions called `note_fault` and twenty called `advance` | The walks name the files |
| `master::leader_term` is a module of a crate and `workspace/inputs` is a file of the coordinator, and nothing said so | A sentence explains the two notations |
| The step's walk skipped the extension, the client's thread, `master::link`, `connections/clients`, and how "staged" reaches `Steps` | Those hops are in it |
| The recovery went from "the epoch is marked as broken" to `end_epoch`, and from "returns a loss" to `begin_generation`, without saying who calls them | It names `end_broken_epoch` and `lose_shard` |
| Slot, turn, route, pin, pristine, doubted, slack, tick, lagging copy and precedent are met within minutes, and none was in the glossary. It had "Barrier" and "Reserved number" twice | They are in it, once each |
| "Suspect" is a silent machine in `health`, and a step that may have crashed a task in `steps`. "Probe" is a message between agents, and a counter for tests. "Slot" is a place in the order, and a tensor's place in a program | The glossary gives both meanings. Renaming them would be better, and is not done |
| Five comments gave a remark and not what the function does, such as "The caller ends the epoch, or leaves an aborted slot" on `record_failure`, or left a `None` unexplained | They are rewritten |
| `Steps::submit` called a session's record `trace`, which elsewhere is a timeline | It is renamed |

## Adding an operation: `segment_max`

Graph networks pool their neighbours with it, and a softmax over bags of different sizes needs it. Two importers had each worked round its absence: ONNX's padded every bag to the
longest, and PyTorch's sorts. The first now uses it. The second is unchanged, because PyTorch gives a bag's gradient to the first of equal values, and ours shares it, as `max` does.
An empty segment gives the type's least value, so that maxima of parts can be combined. In one run on a busy box, it took 1.2 to 1.4 times as long as NumPy's `maximum.at`.

The documents said: write one struct, list it, and give it a kernel. The change touched a dozen files. They did not mention `ops/effort.rs`, the rules for sharded variables, the Python function,
the generator of test cases and its two counts, the benchmark of kernels, or that a new operation changes the protocol. The way to find those was to search for `segment_sum`.
`CONTRIBUTING.md` now has the list. The generated tests are the best part: two lines bought checks of shapes, hostile inputs, instruction sets and the gradient, and all passed at the first run.

`segment_max` has no rule for sharded variables, so it puts a whole one together, and its docstring says so.

## Adding a setting: `--checkpoints-kept`

`sw.fit` saves every 30 s, so five checkpoints reach back only two or three minutes. An operator who wants to go back to before a bad hour of data needs more. The flag took a few lines, and the configuration
file gained its key with no further work. It allows 1 to 100, since every manifest lists every kept checkpoint's parts. No more than seven have been tried.

- The number is a field of `Settings` and not a constant, and the page of settings had none of that struct's fields, though they are the ones that an operator would look for first. It has them now.
- The default limit on a user's store assumes five checkpoints, which only a comment in `sharing/tenants.rs` said. The guide now says so.
- `stepwise up` and `sw.local` pass on only a list of flags, and this one is not among them. `CONTRIBUTING.md` now says where that list is.

## The page of settings

186 constants had no meaning on it. Many were the second of a pair under one comment, such as "At most this many buffers and bytes are kept". That reads well in the source, but on the page it gives
one constant two meanings and the other none. Each now has a sentence of its own, written from its uses, and `tests/docs/test_settings.py` fails if one has none. Some older comments still
speak of two constants at once.
