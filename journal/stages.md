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
| How do tensors cross? | Map the task's region read-only; map a buffer on both sides; copy through a file in memory | The file. The region has other users' tensors. It began with `pwrite` and `pread`, since a mapping could be cut short under the task. A seal now prevents that, so the task maps it, and looks only at copies |
| Where is the code? | A constant that is an input; a field of the operation | A field, so that a key can be bound to its digest and not to its bytes. It travels in the plan's programs, and goes to the process once. To a master it is text |
| What are the seeds from? | The ticket; the key; a counter | A variable, `stage_counter`. A ticket changes at a retry, and a made-up key differs from the serial run's. A step that does not train is fed the number of its run, or a hash of a key that the user gave, and so writes nothing |
| What are a module's shapes? | Trace it; have the user declare them; run the example | A copy runs on the example, which gives ranks and types. An axis is fixed only if it is not the first, and is as long as a weight's or a fixed input's. Each step checks that |
| How does a module get its weights? | `functional_call`; new contents for the same parameters | New contents, before the forward pass and again before the backward one. A checkpointed layer reads its weights during the second, and a list of weights must follow too |

**Runs once.** Five passes of the planner may repeat or move an operation: constants made anywhere, sinking into replicas, owners, standbys and fusion. Each now leaves a stage alone, mostly by `Pure::is_repeatable`.
`partition::check_stages` also refuses any plan in which one runs twice, on an agent, or apart from its tape, so a later pass cannot break that in silence. `deterministic=True` is recorded, and no pass uses it yet.

**The same work in each run.** A resumed loop must build steps of the same meaning, or its keys conflict. A pickle is not that: it has a random id for each class, files and lines, the order of sets, and the address of each tensor's memory.
So the digest is of a second pickle that leaves those out. The user's own files go by value, so the digest covers them and workers need no copy. Installed packages go by name, and the process compares their versions.

## Access

At first the code ran under the agent's account, so `--python` was refused on any cluster that could have a second user. That left out every real one.

| Option | For | Against |
|---|---|---|
| An account for each user, made by the operator | Familiar | The agent must be root or have a setuid helper, which the systemd unit, Slurm and Ray all rule out. It hides nothing that is readable to all, nor the network, where a cloud's metadata service has the store's credentials |
| Landlock and seccomp alone | No namespaces, so it works in containers | Before recent kernels it covers neither signals, Unix sockets nor UDP, and the same user id can still see the agent's processes |
| bubblewrap | Well kept | `pip install` does not bring it, and it needs the same namespaces |
| **Namespaces of our own** | Nothing to install or set up, with root or without | About 300 lines, with four `unsafe` blocks. Most containers forbid them, and the agent then refuses |

A task's heap is in shared memory, so nothing may run between its fork and its exec. The sandbox is therefore a hidden command of the same executable.
The view is a list of what to show, and a secret inside it is a refusal. We did not mask secrets, since the authority's key usually lies beside the node's and the agent cannot know that.

Three leaks were found by reading, and not by a test. Standard error was the agent's log, which `/proc/self/fd/2` would have opened again for reading, so it now goes through a pipe. The keyring goes by user id, so its calls are forbidden.
And a user namespace may map onto the machine's root, who can write `/proc/sys` with no capability at all, so that is read-only.
We first took any root for the machine's. The judge runs as the root of a user namespace, as a rootless container does, and its agents refused to start.

**For their owner alone.** `up` and `launch` must work where there are no namespaces, and their owner holds the authority's key anyway. So `--python-for` runs that user's code with no sandbox.
A worker knows only whose workspace a step is in. A colleague with whom that was shared would then have got the owner's shell. So the leader checks the session's user against the plan's machines at every launch.

**Packages.** There were three ways to fail at compile time. A probing step would take a step number, and so differ from the serial run. Loading the code when a plan is installed is exact, but puts PyTorch's import into every repair.
So each agent lists its distributions when it starts, in 40 ms, and the leader compares. The list goes stale until the agent restarts, and the process still checks `__version__` as it loads.
A machine that differs fails a compile, since to leave 49 of 50 out in silence would be worse. A later plan for the same step leaves it out, so that one bad replacement stops no loop.

On 16 compute and 3 parameter machines under TLS, with 128 sandboxes, none saw a key, and all had started within 4.8 s. A small job took 18.0 ms a step with `sw.op` and 13.7 with the built-in operation, one run each.
A machine was killed at step 185 of 692, and the longest pause was 84 ms. The first 161 steps, which were all that there was time to replay, had the serial losses.

## What a call costs

`tools/peers/time_stages.py` times one more link in a chain of calls on one task, less the function's own time. These are the medians of three alternate runs, in µs, with assertions on, on ten cores of a virtual machine whose others were overloaded.

| The call | The task sleeps on the socket | It polls and yields, for up to 150 µs |
|---|---|---|
| 64 bytes each way, no work | 116, 140, 124 | **88, 109, 80** |
| 64 KiB each way | 143, 158, 152 | 207, 103, 168 |
| 64 bytes, after 1 ms of work | 274, 337, 275 | 346, 285, 355 |

The aim was under 100 µs. Three changes followed. The task maps the file. The process stays awake for 200 µs after an answer, if its last call came as soon. And a long call's answer wakes the task by `SIGIO`, in place of a thread that had to be woken first.
These are release builds in turns on 32 quiet cores. The three were not timed apart, but each row depends mostly on one.

| The call | Before | After | Mostly from |
|---|---|---|---|
| 64 bytes each way, no work | 161, 117, 100 | **76, 71, 63** | Staying awake |
| 64 KiB each way | 195, 174, 138 | 84, 133, 92 | That and the mapping |
| 4 MiB each way | 2,132, 2,612, 1,481 | 1,027, 1,390, 1,037 | The mapping |
| 64 bytes, after 1 ms of work | 309, 225, 179 | 162, 187, 152 | The signal |

**A call that the task sleeps through still misses the aim.** We had put that down to waking idle cores. But with everything on one core it cost 129 µs, beside 243 on ten and 51 for a quick call, so that is only about half of it.
The task could poll through calls of a few milliseconds. We did not try that: it takes a second core for a task that stands for one, to gain a tenth of a short call and nothing of a model's.

**Weights that stay.** A version would be the natural name for a weight, but a task gets a new buffer in each step and is not told its version. To hold the old buffer would pin a shard's memory and make its next write a copy.
So the task hashes each parameter, and leaves it out if that is unchanged. With 64 MiB on a processor, a step took 33, 28 and 27 ms where it was the same, and 49, 43 and 43 where it had changed. Training changes every weight, and pays for the hash.
Buffers are always sent, since BatchNorm changes them without a trace. So is a parameter that the example writes to. The shard still sends a frozen weight to its task in every step.

## Against DDP with TorchRec

`stepwise bench generative` and `tools/peers/torchrec_generative.py` have the same module, first weights and batches. Their losses are within 5e-6 of each other after 40 steps of 32 towers. Both deal histories out by number, though `balance=` would help ours.

| Histories a second | Stepwise | DDP with TorchRec |
|---|---|---|
| 10 busy cores, one run each, as first written | 862 | 894 and 757, and 866 when pinned |
| The process keeps freed memory, as the peer already did | 895 | |
| It also asks for huge pages, which the peer then got too | 958 | |
| 32 quiet cores, in turns | **1,573, 1,939, 1,858** | 1,490, 1,463, 1,583; pinned 1,303, 1,419, 1,582 |

The first three rows differ by no more than the peer's runs do, so they only suggest what each gained. The host took 72 core-seconds from our slowest run. TorchRec's removal of duplicate ids has no kernel for processors.
Our tasks, agent, masters and client took about 0.3 of the 17 core-seconds that the box has in a step. The rest is PyTorch, and waiting for the longest tower. The first step comes after 21 s, most of which is importing PyTorch twice.

That lab's seven refused idioms and its `autograd.Function` give PyTorch's values and gradients as stages. Its HSTU-style ranker, over a sharded table, has PyTorch's losses to 1e-6 in three of its forms. PyTorch itself cannot run the fourth, with nested attention, on a processor.
Twelve checkpointed layers fit in a task of 1 GiB, where the plain ones are refused.

## What went wrong on the way

- `sw.serial()` could not cancel a hung stage. It made a step stoppable only if that had a loop.
- At first every step advanced the counter. So `sw.evaluate` refused them all, a callback could not score beside its loop, and scoring changed training's dropout.
- Such a step was then seeded from the count in its made-up key. That depends on the session's other steps, so a test's serial and cluster runs drew differently.
- The process first knew its code by the digest, so the same code in another file ran with the first one's `__file__`. It now goes by a hash of the bytes.
- An idle process kept its memory from another workspace's step for five minutes. It now ends when any step is short.
- A stage outside any replica was placed on a parameter task, beside the shards. It now prefers a compute task.
- Tracebacks named `<dynamic-code>`, since cloudpickle drops a function's file. And it cannot pickle `torch.ops`, nor a custom operation.

## What a module keeps

The first independent tester found seven silent wrong answers, of one kind: **the process had a module, with a history, where the graph has a function.** All of a task's replicas and steps shared it. So a checkpointed layer was run again with another replica's
`self.mask`, a cache of the weights scored with the first ones for ever, and with a delay a cluster differed from `sw.serial()`.

| Option | Verdict |
|---|---|
| Load the module again for each call | It costs milliseconds to seconds, and loses `torch.compile`'s work |
| A module for each replica, as DDP has | A count would still start again with its process, and differ by placement |
| Refuse any write to an attribute | It refuses masks, RoPE's caches and `weight_norm` |
| **Undo each call's writes, and redo them for its backward pass** | Kept. It uses the `Attributes` that tracing already had, less the globals of installed code |

That makes a count wrong in another way, since it is always 1. So the example is run afresh twice, and once after another input. Whatever is the same in the first two and differs in the third is refused.
A count that moves only on batches unlike the example is not seen.

- `.data` writes leave PyTorch's version alone. Each weight's words are now summed as it comes and after each pass.
- A change in the backward pass is refused, unless the forward pass changed the same thing, as a checkpointed BatchNorm does.
- A gradient of None became zeroes, so AdamW decayed a head that the loss did not use. The example now shows which results depend on which arguments, and a step that contradicts it fails.
- Patches of installed classes, and an `autocast` around the call, now travel. We had thought of refusing patches, but sending them took no more code.

On a busy box, each look at the attributes took 0.2 ms for `generative`'s module and 5 for a BERT of 12 layers, and each sum of the weights 0.3 and 7. A training call has two looks and three sums, which is 6% of that BERT's 500 ms.
Three steps of small BERT, Llama, Mixtral, Mamba, LSTM and compiled models had PyTorch's losses, with no false refusal. The old `spectral_norm` is refused as before, for the view that it keeps.

## What is missing

- **`device="cuda"` has never run on a GPU,** since none could be had. Its tests are skipped, among them those in a sandbox.
- **A sandbox's memory is measured, and not capped.** That takes a control group, which an agent seldom has the right to make. Memory that is freed stays charged, up to the process's peak.
- **No machine that runs a stage has a backup,** even with `deterministic=True`, which no pass uses yet. Nor does a new leader go on with such a plan: it repairs it.
- A replica may be placed on a parameter task whose agent has no interpreter, and the compile then fails where another placement might have worked.
- A module that PyTorch cannot copy or pickle is refused, such as one with parametrizations. So is a step that calls one twice if the first call changes a buffer.
- Patches are looked for only in the classes of a module's parts, their files and PyTorch's functions. A weight that only some steps use gets zeroes in the others, as with `zero_grad(set_to_none=False)`.
- A file of the user's that is imported inside a function does not travel, and the step fails with its name. What `sw.op`'s function keeps between calls stays in its process.
- **The planner guesses 1 ms** for a stage, whatever it is.
- A process that dies costs the steps that have tapes in it `Unavailable`, where the leader could launch them again. Memory is measured every 50 ms.
