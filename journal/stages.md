# Users' own code in a step

A lab that tried Stepwise could not use a GPU, a custom operation or a generative ranker. All three had one cause: only operations that we had written could run, so each PyTorch idiom cost another rule.
`sw.op` and `sw.torch.stage` are now one operation, `Stage`, which a Python process beside the task runs.

## The design

| Question | Options | Choice, and why |
|---|---|---|
| Where does Python run? | Embedded in the task; a process | A process. A task maps all of its machine's tensors, a crash there costs shards, and a thread cannot be killed |
| How many processes? | One a task; a user; a workspace | One for each workspace on each task, so that a hang or a crash reaches no other. The cost is 4 s to import PyTorch in each, an evaluation's fork included. A task keeps two idle ones, for five minutes |
| How does `sw.serial()` run it? | In the client; in the same kind of process | The same process and the same crate. The bits depend on the number of threads, a crash would end the client, and a hang could not be cancelled |
| Whose gradient? | Run the forward pass again; give the saved tensors to the graph; keep them in the process | Keep them. A second run costs a third more and mixes two runs of code that may not be deterministic, and autograd's graph is not tensors |
| When is that freed? | Tell the process of each step's end, abort and epoch; count references | The forward pass gives a scalar, the *tape*, of which the runner keeps a clone. When that is the only clone, the tape is dead, however its step ended. The same count tells the last use, so PyTorch retains its graph only for a second gradient |
| How do tensors cross? | Map the task's region read-only; map a buffer on both sides; copy through a file in memory | The file, with `pwrite` and `pread`. The region has other users' tensors. A mapping could be cut short under the task, or changed after it was checked. The crate has no `unsafe` |
| Where is the code? | A constant that is an input; a field of the operation | A field, so that a key can be bound to its digest and not to its bytes. It travels in the plan's programs, and goes to the process once. To a master it is text |
| What are the seeds from? | The ticket; the key; a counter | A variable, `stage_counter`. A ticket changes at a retry, and a made-up key differs from the serial run's. A step that does not train is fed the number of its run, or a hash of a key that the user gave, and so writes nothing |
| What are a module's shapes? | Trace it; have the user declare them; run the example | A copy runs on the example, which gives ranks and types. An axis is fixed only if it is not the first, and is as long as a weight's or a fixed input's. Each step checks that |
| How does a module get its weights? | `functional_call`; new contents for the same parameters | New contents, before the forward pass and again before the backward one. A checkpointed layer reads its weights during the second, and a list of weights must follow too |

**Runs once.** Five passes of the planner may repeat or move an operation: constants made anywhere, sinking into replicas, owners, standbys and fusion. Each now leaves a stage alone, mostly by `Pure::is_repeatable`.
`partition::check_stages` also refuses any plan in which one runs twice, on an agent, or apart from its tape, so a later pass cannot break that in silence. `deterministic=True` is recorded, and no pass uses it yet.

**The same work in each run.** A resumed loop must build steps of the same meaning, or its keys conflict. A pickle is not that: it has a random id for each class, files and lines, the order of sets, and the address of each tensor's memory.
So the digest is of a second pickle that leaves those out. The user's own files go by value, so the digest covers them and workers need no copy. Installed packages go by name, and the process compares their versions.

**Access.** The code runs under the agent's account. So `--python` is refused with TLS, with `--insecure`, and with a master beyond the loopback. What is left admits only its owner. `sw.local` turns it on there.

## What a call costs

`tools/peers/time_stages.py` times one more link in a chain of calls on one task, less the function's own time. These are the medians of three alternate runs, in µs, with assertions on, on ten cores of a virtual machine whose others were overloaded.

| The call | The task sleeps on the socket | It polls and yields, for up to 150 µs |
|---|---|---|
| 64 bytes each way, no work | 116, 140, 124 | **88, 109, 80** |
| 64 KiB each way | 143, 158, 152 | 207, 103, 168 |
| 64 bytes, after 1 ms of work | 274, 337, 275 | 346, 285, 355 |

The aim was under 100 µs. Only a quick call of small tensors meets it, and polling gains only there. One run with 4 MiB each way took 1.8 ms, for four copies.
Seeding and JSON take 17 µs in Python when they are timed alone. We take most of the rest to be waking idle cores, but have not traced it: a long call wakes the process, then a thread that watches its socket, and then the task.
To save one of those, the process would have to wake the task itself, by a futex in a page that only they share.

That lab's seven refused idioms and its `autograd.Function` give PyTorch's values and gradients as stages. Its HSTU-style ranker, over a sharded table, has PyTorch's losses to 1e-6 in three of its forms. PyTorch itself cannot run the fourth, with nested attention, on a processor.
We have no fair figure for its speed, since the machine was overloaded. Twelve checkpointed layers fit in a task of 1 GiB, where the plain ones are refused.

## What went wrong on the way

- `sw.serial()` could not cancel a hung stage. It made a step stoppable only if that had a loop.
- At first every step advanced the counter. So `sw.evaluate` refused them all, a callback could not score beside its loop, and scoring changed training's dropout.
- Such a step was then seeded from the count in its made-up key. That depends on the session's other steps, so a test's serial and cluster runs drew differently.
- The process first knew its code by the digest, so the same code in another file ran with the first one's `__file__`. It now goes by a hash of the bytes.
- An idle process kept its memory from another workspace's step for five minutes. It now ends when any step is short.
- A stage outside any replica was placed on a parameter task, beside the shards. It now prefers a compute task.
- Tracebacks named `<dynamic-code>`, since cloudpickle drops a function's file. And it cannot pickle `torch.ops`, nor a custom operation.

## What is missing

- **An account of its own** for each user's process, without which no real cluster may run a stage. With it come `up`, `launch`, and the test that a stage cannot read a key.
- **Errors at compile time.** A missing package, another version or an agent without `--python` fails the first step, and names the task. Agents should say what they have when they join, so that the planner can avoid those without.
- **Weights are copied at every call,** twice, and to the device too. They should stay until their version changes.
- **`device="cuda"` has never run on a GPU,** since none could be had. Its test is skipped.
- **`sw.torch.load` still ignores checkpointing** in silence. To refuse that must wait until a real cluster can run the stage that its error would point to.
- A module that PyTorch cannot copy or pickle is refused, such as one with parametrizations. So is a step that calls one twice if the first call changes a buffer.
- **The planner guesses 1 ms** for a stage, whatever it is.
- A process that dies costs the steps that have tapes in it `Unavailable`, where the leader could launch them again. Memory is measured every 50 ms, and not that of a process's children.
- Stages are in the generated nights and have a generated test of their own under faults, but are not in the judge. There is no `bench generative`, no comparison with DDP and no guide.
