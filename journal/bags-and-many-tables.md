# Bags and many tables

**Problem.** On MLPerf's DLRM-DCNv2, and on a model with hundreds of tables, the engine was slower than tuned PyTorch. A tower made a row for each of an example's 214 ids only to add them up, and did the same for their gradients.
Those rows also crossed between machines. With 200 tables on one box, 401 of a step's 780 core-ms were on the agent's one thread.

**Method.** 8 virtual cores of a Zen 5 EPYC whose other 24 were busy, as one machine with 8 towers of 256 examples and no saves. So all rates are rough, and those below that are not in threes are single runs.
PyTorch is `tools/peers/pytorch_dlrm.py`. Its first six losses are within 0.0001 of ours on a small size.

| Examples a second | `dlrm` | `tables`, 200 of them |
|---|---|---|
| PyTorch, oneDNN, one FBGEMM module for each thread | 4,658 | 6,435 |
| The same with MKL | 2,347 | |
| oneDNN, one FBGEMM module on all cores | 2,736 | 1,460 |
| Ours at first | 2,738 | 4,369 |
| Bags summed in the exchange, tables routed by their holders, and layers sent alone | 3,193 | 24,365 |
| And tables placed by their work, with [packed products](packed-products-and-fused-layers.md) | 3,618 | 24,783 |
| And dense sums on the holders and tasks woken apart, with regions that keep their pages | 7,662 | 36,035 |
| And rows' gradients first, in a run of 20 s and not 12 | 8,790 | 38,738 |
| And fused updates of rows, on a busier host | 8,275 | 33,606 |

So `dlrm` reached 1.9 times PyTorch's best, and misses twice. The final plan was timed only under a host's load of over 100. In turns it made 7,064, 7,029 and 7,105, and PyTorch 2,865, 1,833 and 816.
We do not know why PyTorch fell so far, and do not trust that ratio. Under such load 100 tables made 64,640 against 6,804, and 400 tables 13,713 and 13,431 against 1,127 and 1,479.
TorchRec's own model, through `sw.torch.load`, made 6,409 in a run of 8 s beside the last row.
Products are 73% of `dlrm`'s 1,435 to 1,500 core-ms, at about 180 GFLOP/s, which would allow 11,000 examples a second. The cores are idle for a quarter of the time, since each step waits for its slowest tower: they took 155 to 205 ms in one trace.

## Design

- **The junction at the replicas' end pools.** `Pool` reads the route's map and the distinct rows, and `CombineBags` reads one gradient for each bag. The planner finds the pattern, so graphs and their keys are as they were, and loaded models gain too.
  For any unusual input the two run the graph's own operations, so errors and odd types need no second implementation.
- **Where that junction is decides the layout.** On a task that holds the table, only ids and pooled vectors cross. The same single junction takes a table off the agent on one box.
  We did not fuse tables into one instruction: the agent then took 6 core-ms a step to pass on the tensors of 200.
- **Dense sums go to the tasks that hold variables.** On the towers they waited behind every product of the backward pass, and the agent then copied 64 MB to join their stripes.
- **Tasks wake on cores of their own on small machines too,** if their bursts take 1 ms. A trace showed towers of 9 ms taking up to 27, while half of the cores' time was idle.

With 16 towers on two machines and the shards on two more, `dlrm`'s tables sent 222 MB a step without pooling and placement, and 68 MB with them. That is the total less 257 MB of dense weights and gradients.
Choosing for each table between pooled vectors and each machine's truly distinct rows would send 63 MB, so we send 1.08 times the best.

## Each lever by itself

Three turns in which one lever was switched off. The host's load was 100 to 200, and the run with all levers always came first, so only large differences mean anything.

| Without | `dlrm` | `tables` |
|---|---|---|
| Nothing | 7,207, 6,549, 6,742 | 24,788, 23,007, 17,919 |
| Pooling | 6,710, 6,700, 6,235 | 22,069, 26,640, 17,553 |
| Routing on holders | | 19,829, 17,244, 15,956 |
| Placing by work | | 34,282, 24,258, 20,092 |
| Waking apart | | 24,897, 20,490, 13,639 |
| Sending layers alone | 6,474, 6,134, 5,868 | |
| Sums on holders | 8,089, 6,749, 5,948 | |
| Rows' gradients first | 7,627, 7,225, 6,816 | |

Only routing on holders and sending layers alone gained in every turn. Pooling and placement are kept for their bytes, and placement was no help on one box. Sums on holders are unproven at 8 cores.
A small `solo` made 5,671, 5,515 and 4,572 steps a minute, and 1,158, 3,392 and 2,334 with neither waking apart nor rows' gradients first.

## What failed, or was not built

- **Rows' gradients first** (`0c886356`, since removed). A tower makes its last gradient of inputs after those of its weights, so the shards begin late. Making it the most urgent work moved their updates under the products in a trace.
  But they then took the towers' cores, and it was slower in four pairs of five. It may pay where parameter tasks have cores of their own.
- **Summing a bag's part beside each shard** would change the order of its sum. So a table whose shards are on several machines still sends rows.
- **Dividing a table by columns** would keep the order, and is what a table larger than a machine needs. But a shard is a range of rows in the store, in reads and in exports, so it was not built.
- **Ragged bags are guessed to have eight ids.** Nearly empty ones would send fewer bytes as rows. The footers know their lengths, but a dataset's operation cannot take a new field.
- **Page faults** were 1.3 an example in `dlrm`'s run of 20 s, and 0.5 in `tables`.
