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
