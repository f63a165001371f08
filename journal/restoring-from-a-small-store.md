# Restoring from a small store

**Problem.** On 60 real machines with one copy, a lost parameter machine [cost 127 s](the-night-in-full.md#the-nights-before-it). The silence
and the grace were 48 s of that, and the rest went on loading 160 shards from two S3 gateways. We have no logs of that
load, so `scripts/measure_restore.py` rebuilds it: as many shards of 50 MB, with four increments each, from a real S3
server whose one link carries 1 Gbit/s and drops what does not fit in 20 ms.

**What a restore did,** by reading. Every shard asked for six parts at once: 960 requests, and half a minute of that
link. Each request that took 3 s also began to send probes, and was failed if one went unanswered, even while its own
bytes were arriving. One failed part threw away all that its shard had loaded, and so did a change of leader. A failed
load began again only when a call needed it. Chains are not serial, since the six are fetched side by side.

| 9.76 GB, which the link needs 78 s for | Seconds | GB sent | With the leader killed after 15 s | GB sent |
|---|---|---|---|---|
| Before | 151 | 13.4 | 226 | 15.9 |
| Reads paced, loads resumed | 79, and 3 calls failed | 9.9 | 82, and 2 calls failed | 9.9 |
| One failed read is no fault | 83 | 9.9 | 140 | 9.9 |
| A silent read is given up | 79 | 9.9 | 79, 84 | 9.9 |

One run for each figure, on a busy box. The changes in the second row were timed only together.

**Choice.**

- A task begins with one read in flight, adds one for each that takes under 2 s, and halves them when one takes over 4 s.
  A fixed limit would be wrong for either a small store or a large one. At most 192 tasks load at once.
- A load keeps what it has through a failure of the store or a change of leader, and the leader takes it up again unasked.
- A failed read counts as a fault only if no load gets further for 5 s. Until then, a read that broke every second or so
  kept the leader from vouching, and clients gave up on a restore that was going at full speed. We believe that those
  broke because the packets were dropped on the server's own host, so a real network may break fewer, and the first row
  may be worse than a real one.
- A read is given up after 15 s without a byte, and sends no probes. In the run of 140 s no more bytes were sent than in the
  others. That fits a connection that had died unseen and was kept to its limit of 120 s, because probes were answered.

**The bound was broken.** With the store frozen, each try took 15 s to fail, and the next counted as honest work. A call
failed after 31 s. Now it stays in trouble until some load gets further, and fails after 27.

**Not built: reading only the rows that changed.** The surviving shards know which those are. But they are scattered, so
by arithmetic every part holds some: at 1.2 TB, 30 s change 0.3% of the rows, or some hundreds in each part. Fetching them
singly would be millions of requests, with no checksums. Keeping each row's old value in memory until the next save would
work, and cost little at that size, but up to half as much memory again in the benchmark. Two copies avoid the restore.
