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
| What are the seeds from? | The ticket; the key; a counter | A variable, `stage_counter`. A ticket changes at a retry, and a made-up key differs from the serial run's. `sw.evaluate` feeds the batch's number in its place |
| What are a module's shapes? | Trace it; have the user declare them; run the example | A copy runs on the example, which gives ranks and types. An axis is fixed only if it is not the first, and is as long as a weight's or a fixed input's. Each step checks that |
| How does a module get its weights? | `functional_call`; new contents for the same parameters | New contents, before the forward pass and again before the backward one. A checkpointed layer reads its weights during the second, and a list of weights must follow too |

**Runs once.** Five passes of the planner may repeat or move an operation: constants made anywhere, sinking into replicas, owners, standbys and fusion. Each now leaves a stage alone, mostly by `Pure::is_repeatable`.
`partition::check_stages` also refuses any plan in which one runs twice, on an agent, or apart from its tape, so a later pass cannot break that in silence. `deterministic=True` is recorded, and no pass uses it yet.

**The same work in each run.** A resumed loop must build steps of the same meaning, or its keys conflict. A pickle is not that: it has a random id for each class, files and lines, the order of sets, and the address of each tensor's memory.
So the digest is of a second pickle that leaves those out. The user's own files go by value, so the digest covers them and workers need no copy. Installed packages go by name, and the process compares their versions.

**Access.** The code runs under the agent's account. So `--python` is refused with TLS, with `--insecure`, and with a master beyond the loopback. What is left admits only its owner. `sw.local` turns it on there.

## What went wrong on the way

- `sw.serial()` could not cancel a hung stage. It made a step stoppable only if that had a loop.
- `sw.evaluate` would have refused every step with a stage, for its counter.
- A stage outside any replica was placed on a parameter task, beside the shards. It now prefers a compute task.
- Tracebacks named `<dynamic-code>`, since cloudpickle drops a function's file. And it cannot pickle `torch.ops`, nor a custom operation.

## What is missing

- **An account of its own** for each user's process, without which no real cluster may run a stage. With it come `up`, `launch`, and the test that a stage cannot read a key.
- **Errors at compile time.** A missing package, another version or an agent without `--python` fails the first step, and names the task. Agents should say what they have when they join, so that the planner can avoid those without.
- **Weights are copied at every call,** twice, and to the device too. They should stay until their version changes.
- **A step that only scores still writes the counter,** outside `sw.evaluate`. A module that draws nothing in evaluation mode could do without.
- **The planner guesses 1 ms** for a stage, whatever it is.
- A process that dies costs the steps that have tapes in it `Unavailable`, where the leader could launch them again. Memory is measured every 50 ms, and not that of a process's children.
- Stages are in the generated nights and have a generated test of their own under faults, but are not in the judge. There is no `bench generative`, no comparison with DDP and no guide.
