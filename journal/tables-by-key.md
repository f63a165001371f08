# Tables by key, out of ordinary variables

## The problem

Hashed ids collide, a hashed table cannot forget, and every id costs a row at its first sighting. Other systems keep a hash map in each shard, whose contents depend on the order of arrival.
Here a failure must leave the same bits. The targets were 85% of a hashed table's rate on the main job, and at most 24 more bytes a row.

## The first design

An 8-way set-associative index in ordinary variables, so the shards, the commit protocol and the store know nothing of it. It takes 20 bytes a row.

- **A lookup** gathers each key's bucket, and `find_keys` gives the slots of those that are there. Only those are gathered from the values. Sending absent keys to some row and masking them
  would have let momentum and weight decay change that row.
- **Admission** is an *implied* effect, made when a step is built. So its updates follow every optimizer's, and it knows all their state. All replicas' absent keys go to one task, where `admit_keys` sorts them by bucket.
  The prototype admitted in each replica, one key a bucket a step, which left a backlog and made the keys depend on the replicas. Now 655,000 new keys are settled in one step.
- **Only a row that has had a key is reset.** Any other still has its initial value, unless a dense update has touched it, and then all are reset. So a cold start sends no rows.
- **A new row is random,** and not zero as in the prototype, since two towers of zeroes never get a gradient.
- **Counters have 20 bits of their key's hash.** A plain count-min row would soon admit everything. They are halved lazily, by a count of halvings in each bucket.
- **A free way holds one arbitrary constant.** Zero, -1 and the least int64 are all ids that users have.

## Growth

A key outside its home bucket counts as absent, so repeating the buckets changes no lookup. `session.grow` saves, makes stand-ins by a warm start with `Fit::Repeat`, and sends `Request::Replace`. In one turn
the leader checks that no step has written the old variables since that save, drops both, and creates the old name from the stand-in's parts. It needed no new edit of the ledger.

Dropping the table and then making it again from the checkpoint would need no request. But a crash between the two leaves no table, and the next run would start one cold, in silence.

Doubling 131,072 rows of 32 floats with Adagrad took 0.7 s, and ten times as many 1.9 s, once each on a shared box.

## Speed of the first design

`stepwise bench larkspur --parameter-tasks 8 --compute-tasks 40 --steps 600`, without and with `--keyed 2`, alternately. That is a tenth of the main job, from an empty table. The box's 32 cores were shared, under a load of 65 to 100,
so the rates are rough and the processor times less so. The full size has not been timed.

| | Steps a minute | Processor seconds |
|---|---|---|
| Hashed | 2,771, 3,321, 3,090 | 23.1, 23.7, 24.4 |
| By key | 2,090, 2,204, 2,358 | 28.3, 30.8, 32.0 |
| By key, with no stamps of last use unless it evicts | 2,881, 2,434, 2,084 | 28.2, 32.8, 32.6 |

That is 66% to 76% of the rate. The third row gained nothing, and was dropped. The profile is flat, and neither new kernel is among its top thirty. A step has 326 messages in place of 190: a second gather for every replica, and
seven small gathers and scatters between the admitting task and every shard.

At full size it later kept 45% to 58%.

## Finding and admitting on the shards

- **Keys travel as ids do.** `Op::FindKeys` is an exchange that routes each key to its bucket's shard. That gives back a slot of 8 bytes, where the bucket took 64. The slots stay with the compute agent, which routes
  them again for the rows, so no tower wakes for them.
- **An absent key's slot is `NO_ROW`,** which the first route sets aside. Towers lose their `segment_sum` and its gradient, and their shapes hold still.
- **Each shard admits its own keys.** `Op::AbsentKeys` sums the sightings along the same routes. Only the slots that were taken still go through one agent, for the stamps and the fresh rows.
- **Without eviction the keys depend on no gradient,** so all of this runs steps ahead.

No bit changed: 200 steps of a small `--keyed 2 --copies 2` end with the hash that `9e9e7134` gives.

Full size, 300 steps from an empty table, in turns, on 8 cores of a heavily loaded box. The runs differ by a third, so this is rough.

| | Steps a minute | Core-ms a step |
|---|---|---|
| Hashed | 1,034, 1,287, 1,373 | 249, 184, 186 |
| By key | 947, 1,191, 1,084 | 281, 217, 258 |

That is 79% to 93% of the rate, and 72% to 89% by processor time. A profiled pair of 500 steps, before the last tuning, gave 73% and 79%. So 85% is not shown. In that pair the extra 48 core-ms were mostly
wake-ups and packets, the second route (6), the sum of the counts (5, since made a plain loop) and the reads of buckets (3). `evict_idle` has not been timed. Its stamps are divided by row and not by bucket, so their
lookup is an exchange among all shards, on the chain.

On a quiet Zen 3 of 32 cores, in turns of 25 s with no save, a hashed table made 3,869, 4,542 and 4,494 steps a minute, and a keyed one 3,879, 4,114 and 4,046. The first hashed run started slowly, and without
its first 5 s each pair gives 89 to 91%. So the target is met.

Not built: one trip, with the rows gathered by the shard that finds the key. It would save the second route and its transfers. But a bucket's eight rows can straddle two shards of the values, so shards would have to begin at multiples of eight.
Owners still cannot take such a table, since it has updates that are not of its gradient's rows.

## `NO_ROW` leaked into every table

At first any route, and the serial run, set `NO_ROW` aside, whoever's id it was. So in an ordinary table that one number read zeroes and its writes were dropped, where the step used to fail.
It is an arbitrary constant and not the least int64, so a NaN cast to an id never gave it. But every free way of `NAME/keys` holds it, so a program that used those keys as ids would meet it.

Now the graph says which nodes take slots: those whose ids come from `FindKeys` through operations that only move elements. Their routes alone carry `takes_slots`, which is tested only once an id is out of range.

- A flag on the lookup or on the variable would have changed the work of existing steps, and so their keys.
- Marking whole variables would have let `table.weight[ids]` through.

A gradient that joins slots to other ids [checks those first](bugs/gradient_by_key_and_by_row_skips_one_bad_id.md).

`tests/cluster/test_slots.py` has the cases. `test_rows_under_faults.py` compares tables by key, bags and repeated scatters with a serial run through failed steps, rollbacks, cuts, moves and failovers. It found nothing.

## Bytes a row, measured

The variables come to 20. `stepwise bench nightly` trains a fresh cluster on half as many keys as rows, with `admit_after=2` and `evict_idle`, and reads the resident memory of its four parameter tasks. One run each:

| Rows | Hashed | By key | More |
|---|---|---|---|
| 0.78 million | 315.2 | 370.8 | 55.6 |
| 7.8 million | 151.3 | 173.8 | 22.5 |

So each further row takes 19 bytes more, and about 29 MB is fixed. We did not find out what that is. A first try gave 32, because its steps grew with the table, and it had no hashed table to take their buffers from.

## Trained vectors, retrieval, and hundreds of tables

A lab that came with trained vectors found three ways to load them, and each lost them in silence: a file with its keys in any order (984 of 1,000 gave zeroes),
`from_pretrained`, and `session.write(rows=keys)`. `top_k(q @ items.weight.T)` found 5 of the true 10 after a growth. All take rows for keys. Each is now refused, and `insert` and `top_k` do the job.

| Kind | The refusal | What lost |
|---|---|---|
| A file's index | It is read once before the compile. A key that is away from its bucket, and not also at home, is allowed only if all such are a common multiple away, as growth and eviction leave them | Refusing any misplaced key refuses every export of a grown table. One that began as a single bucket, grew and then evicted is still refused |
| A module's values | A lookup in a table that never had keys, if it was loaded frozen and still is, or if its columns differ or correlate by 12 deviations | PyTorch keeps no mark of `from_pretrained`, and `_version` is reset by a copy. **Trainable vectors that look like independent draws are still taken for a first value**, as the guide says |
| `session.write` | Any array, to the rows or the index | Allowing rows that hold a key passes small keys in a full table. Refusing ids that are keys refuses slots when keys are small. `insert` does what a write by slot did |
| Scores of all rows | A product, ranking or softmax with an axis of the table's capacity that depends on all of `weight` | Allowing it when the index is read too: the obvious mask, `keys != NO_KEY`, keeps the dead copies. Sums, such as a penalty, stay allowed |

`insert` is one step of the existing kernels, so it needs no new protocol. Its cost is the index's: with 8 ways and one bucket for a key, a million keys all fit only at a sixteenth of
the capacity. That is cheap only where unwritten rows are free. A second bucket for each key would allow nine tenths, and changes the stored format. `top_k` still makes all the scores at once, on the shards.

Compiling 400 tables took 23 s, since each compared all pairs of names. One `Strays` for the graph and an index of names by prefix make it 2.2 s, against 0.18 s for plain tables, and 0.5 s for 100. That is 12 times, where the aim was 5.
About half is the leader's, for nine variables a table against two. A third is Python adding 50 nodes for each table, which could be one operation, and a tenth is one walk of the graph for each.

`evict_idle` still makes a step with many new keys three times as long, and nothing was built for it. Admitting on the shards first, and evicting centrally only for the keys that were refused, would help only until the table is full.
The cure is to evict on the shards. For that the stamps need the buckets' division, and `flow::layout::admission_key` needs an operation by rows that tells which of them the step trains.
