# A first use, from the README alone

**Problem.** The tests were written with the API in mind. To see what a newcomer meets, we ran the demo, the
README's example, the tutorial and `up`, `status` and `down`, and then typed about a hundred lines at a live cluster,
most of them slips or habits from TensorFlow, PyTorch and NumPy. This was our guess at a newcomer, not a real one.

No mistake killed a process or hung. Those in the graph, the feeds, the placement and the command line already named
the operation, the shapes and the line. What confused was the wrong *kind* of object, which fell through to an error
about our own internals.

| Typed | It said | Now |
|---|---|---|
| `session.run(loss, feeds)` | `'str' object is not callable` | Points to `session.compile(...).run(feeds)` |
| `loss.backward()` | No such attribute | Points to `sw.grad` and `minimize` |
| `loss.item()`, `.numpy()`, `float(loss)` | No such attribute; not a real number | It has no value until a step runs: fetch it |
| `session.compile(update)` | Not a tensor | Pass it in `updates=` |
| `session.compile("loss")` | `fetch 0 is 'l'` | Names the whole string |
| `session.read(loss)` | `'Tensor' object has no attribute 'name'` | Not a variable: fetch it in a step |
| `session.restore(3)` | `'int' object has no attribute 'id'` | Points to `session.checkpoints()` |
| `sw.fit(loss, batches)` | `'Tensor' object has no attribute 'session'` | Points to `session.compile` |
| `sw.optim.Adam([w])` | Nothing: the list became the learning rate | The learning rate comes first |
| `sw.connect(cluster, "w")` | `'LocalCluster' object is not iterable` | Addresses are `host:port` |
| `stepwise bench --connect localhost` | A traceback | The same, in one line |

`tests/client/test_first_use.py` keeps these, and `tests/docs/test_guides.py` runs the README's example.

The first is the likeliest of all, and `session.run` was already the run's name. Renaming it would have parted it from
the `run=` argument, and making it run steps would have given a second way to do so, one that plans on every call. So
the name is a string that explains itself when called.

The same pass found that `stepwise bench crowd --json` lacked six figures that every other training benchmark gives,
because it assembled its own report. They now share one.

**Left as it is.**

- `sw.connect` to a port where nothing listens takes 25 s to fail. It cannot tell a typo from masters that are
  restarting, and the error does say "Connection refused".
- `save_every=30` is 30 steps and `save_every=30.0` is 30 seconds. It is documented, but easy to miss.
- `np.exp(tensor)` and `np.mean(tensor)` fail in NumPy's words, without pointing to `sw.exp` and `sw.mean`.
- `stepwise up` on a folder from a build with another log format waits its full 180 s before it points to the logs.
  There a master used to say only "Hit the end of buffer"; it now names the likely cause.
- `bench --faults` on too few machines says so only when the fault is due, not at the start.

## A second use, with programs unlike the examples

From a fresh clone again: the demo, the tutorial, and then PageRank in a loop, k-means, an LSTM, word2vec, Q-learning,
a nearest-neighbour search, a Bloom filter, and a queue with five clients. They had odd numbers of shards, four of the five
types, and some empty batches. The cluster gave the serial session's bits in each that was compared, which is all but the
queue; that delivered each item once. Then about 130 mistakes, and kills and Ctrl-C. No answer was wrong, but one mistake hung,
one was silent, and three ordinary programs were absurdly slow.

| Typed | What happened | Now |
|---|---|---|
| A session used in a `multiprocessing` fork | Hung: the client's thread is not forked | `InvalidRequest` at once; the parent is unharmed |
| `v += 1`, and `updates=[v]` | Ran, and changed nothing | A warning. It is no error, since a tensor there may be meant to fail |
| A store that cannot be made | The cluster came up, and sessions failed after 25 s | A new local cluster refuses to start |
| `http://host:port`; a session on a closed cluster | Failed after 25 s | At once |
| `sw.Session()`, `sw.Variable(...)` | Listed our private methods and arguments | Say how to make one |
| `v[ids].add(1)`, `x.detach()`, `x.exp()`, `sw.softmax` | No such attribute | Name what to write |
| `-1` in an input's shape; `x.shape[0]` as a number; fetching a sparse gradient | True, but no help | Name what to write |
| `x[:n]`, for a tensor `n` | Refused | Works |
| PyTorch's `EmbeddingBag`, through ONNX | Refused | Works, with a sparse gradient |

Milliseconds a step, from a few steps each on 8 cores of a busy box, so good only to a factor of two:

| | Serial, before | After | Cluster, before | After |
|---|---|---|---|---|
| An LSTM that looks up 200,000 × 64 inside its `scan` | 1,083 | 30 | 1,883 | 14 to 25 |
| The same, looked up by hand beforehand | 28 | | 16 | |
| `table[rows, columns]`, of 1,000,000 × 16 | 233 | 0.4 to 3.6 | 705 | 9 |
| The ten nearest of 500,000 × 64, for 8 queries | 580 | 114 | 556 | 240 |

For the last we guessed that the sort was the cost, and wrote `sw.top_k`. That left 440 ms, nearly all in `table.T`, which
was copied an element at a time. It now uses the matrix product's own transposing tiles. NumPy takes about 30 ms. Folding the
transpose into the product, and multiplying on the shards, would close more of the gap; neither was tried.

### Lookups inside loops and branches

A body cannot reach a shard, so it read the whole table, and each round of its gradient added up a whole table. Now the
ids are worked out first, by a scan or a branch that computes only what they need. The distinct rows are looked up outside,
and the body gathers from those (`_graph/bodies.py`). The planner and the protocol see nothing new.

Passing each round's rows as one more sequence would have been simpler. But a long loop that picks among a few large
matrices would then hold a copy for every round, whereas distinct rows never outweigh the table. Their price would be a dense
gradient of those rows in each round, so a scan now adds the gradient of any gather straight into its running sum. That is
reasoning: the simpler design was not built.

Such a variable's gradient is now `SparseRows`, so Adam and momentum leave its other rows alone, as they do outside a loop.
Still read whole: ids that need a lookup whose rows decide its own later ids, ids whose shape may change, a lookup two bodies deep in
a scan, and any that depends on the carry of a `while_loop`.

### `EmbeddingBag`

The exporter writes a `while` loop that appends each bag to a sequence. Supporting sequences would have loaded it, with no gradient
and a round for each bag. Matching the loop node by node would break with the exporter's next version. Instead its own note on the
loop says which call it was, and the loop is replaced by a segment sum. Without that note it is refused as before.

**Left as it is.**

- `table[:10]`, `table[:, 0][ids]` and `table.astype(...)[ids]` read the whole table. A slice of most of a variable is quicker that
  way, and whether a gradient is sparse should not depend on a threshold. The tutorial now says to pick rows first.
- A future that was pending at a fork never settles in the child.
- An S3 store that refuses the cluster still shows only when the first session fails, after 25 s.
