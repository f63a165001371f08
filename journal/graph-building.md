# Building graphs: no default graph, and what a control edge means

## Tensors that have no graph yet

`sw.replicate(tower, 400)()` takes no arguments in the main job, and the tower starts with `sw.random.uniform(...)`
before it touches any variable. Nothing says which graph that belongs to. The options, reasoned and not measured:

- A global default graph. Ruled out from the start: it is one of the things we do not copy from TensorFlow.
- Methods on the graph (`g.zeros`, `g.random.uniform`). Every layer function would then need the graph passed in.
- **Drafts** (chosen). Such a tensor lives in a scratch graph, where its type is inferred and its errors are raised on
  the right line. It is copied into each real graph that it meets. Drafts that meet each other are merged, not copied,
  so that a real graph gets each node once.

What went wrong: `zeros_like(x)` with a fixed shape uses nothing of `x`, so it came out as a draft, and a step that
fetched only that gradient refused a feed for `x`. The tests of `floor`'s gradient found it. The `*_like` functions now
build in the graph of their argument.

## Cost

Operations cross to Rust as the JSON of `Op`, so that a new one needs no binding code. On a loaded 32-core box, 100,000
operations take 0.7-0.8 s to build from Python, their gradient (167,000 more) 0.1 s, and pruning 0.2 s. Nothing cheaper
was tried.

## A control edge from an update

TensorFlow users write `with g.after(update): ...` and expect the update to run when the result is fetched, so the edge
brings the update into the step. But a shard stages all of a step's updates as one version. If a second update to the
same variable comes after the first, waiting for the first is a cycle. Since nothing in a step can see an update,
pruning replaces the edge by edges to the update's operands, and `Step::validate` refuses any that remain. (Reasoned;
the cycle was never run.)

## When two declarations are the same variable

Name, type, shape and shards must match; the initializer need not. Comparing it would stop a job that says
`init=np.random.randn(...)` from resuming, and make an evaluation graph repeat an initializer that it never uses.

## The serial interpreter

It runs a node at a time, with the node's replicas spread over up to 16 threads. For a job of the main job's size (400
towers, 4 GB of table and 4 GB of accumulators) it starts in 2-3 s, peaks at 8 GiB, and takes 210-320 ms of CPU a step.
That was 105-135 ms of wall time with a load average of 45-65 on 32 cores; it was not timed on an idle box. The profile
is flat: copies 18%, matrix products 13%, zeroing 9%, page faults about 10%. Stopping `malloc` from returning memory
removed four fifths of the page faults, but gained no more than the noise between runs, so we left it alone.
