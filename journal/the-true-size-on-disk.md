# The true size on disk

This follows [rows on disk](rows-on-disk.md) and [the true size](the-true-size.md). The main job's 1.2 TB had never had every row written, a whole checkpoint, or a recovery.

## The questions

One box has disk for a fortieth of it, and has no links. So these need real machines:

1. With 1.2 TB written, a quarter of that in memory and a save every 30 s, does the job make 900 steps a minute?
2. When a parameter machine is destroyed, does training go on within 1.5 times a bare read of its rows, with every lost step reported? Do the other machines roll back in place?
3. When everything stops and starts again, does the same bound hold? Does a sample of rows then equal the serial replay?

A machine has 24 GB of free disk and is offered half. So the smallest cluster has 122 parameter machines, with 240 shards, and 72 machines for a store with no replication. The 400 towers are on 25 machines.
