# What a table is, and who resets its rows

**The problem.** About twenty programs showed tables that trained or served other rows than the program said. Each feature guessed from names, or from its own graph, whether a table was by key and what its state was.

## Where the kind is recorded

| Option | Verdict |
|---|---|
| A field in each declaration, which the leader checks | It needs a new format of the store, and stored workspaces would still have to be judged by their variables. The leader could not refuse a lookup without keys either, since the last release's steps that apply pending gradients make such lookups |
| The index and the record of hashes are the record, and one function reads them | **Chosen.** Workspaces, checkpoints, files and exports have them already. What was missing was that a table and its index are always made and exported together, and that every compile looks |

The check is in the client, before the compile, so it is not atomic with another program's. A step that is already compiled is not checked again after a restore.

## State that a step does not know of

A step that gives a row to a new key must reset all of its state, but its graph may lack another optimizer's.

| Option | Verdict |
|---|---|
| Refuse the step that admits | A change of optimizer, or a warm-up with another, would be refused on every later night |
| Take the missing state from the workspace | A forked or grown variable no longer has its fresh value. And the step would be other work on a rerun, so its keys would conflict |
| Stamp each row of state with its key | It is exact, but costs up to 8 bytes a row for each optimizer and another exchange in every step, and misses state that users keep by hand |
| Count the resets beside each variable of state, and fail the step that would use a stale one | **Chosen.** It is part of the step, so it is atomic, and refuses only when a row has been missed. In one graph and session, the earlier step is compiled again, so nothing is refused |

A stage with no pending gradient has nothing to miss, so programs with and without a delay take turns. Steps of `dd8ab6c7` count nothing.

## A key that the step itself trains

Admission needs to know which rows the step has found. A new operation could tell each shard, but machines of the last release could not run it during an upgrade. So it is made of existing operations, which the planner cannot divide by shard.

With 8,192 keys a step, 2^20 rows of 32 floats, four shards and two replicas, both clients ran in turn on one cluster on a busy machine, three times each:

| Milliseconds a step | The client of `dd8ab6c7` | This one |
|---|---|---|
| No eviction | 1.24 to 1.63 | 1.26 to 1.45 |
| `evict_idle=1000` | 1.73 to 1.97 | 2.57 to 2.79 |

The cost will be greater with many shards, which we did not measure. That operation is the way to win it back.

## Serving

| Option | Verdict |
|---|---|
| A hook on the embedding, as before | It misses functional lookups, and changes what the module's own code sees |
| A subclass that catches PyTorch's Python functions | Each spelling of a lookup is another case, and the weight has the capacity's shape |
| A subclass that catches ATen operations | **Chosen.** They are the operations that training translates, the weight keeps its shape, and any other use raises |

## The oracle

`tests/cluster/table_oracle.py` is written from the guides. It disagreed at first in 5 of 24 weeks, all with `admit_after=1`: the guide said that a refused key keeps its count, but such a table stores none. The guide was wrong, and now says so, and gives the order of admissions.
At `dd8ab6c7`, 23 of its 24 weeks fail, and so do all 30 of the generated modules in `tests/with_torch/test_generated_servers.py`.

## Not changed

The streams of a PyTorch model's dropout are numbered in the order that its calls are built, so building another call first gives other masks, of the same distribution.
The `dlrm` example of `1ba85748` and the log of `6402de0` are still refused, each with its remedy.
A right module was once refused on one row, for adding a squeezed column to two masked selections. Ten forms of it all ran rightly.
