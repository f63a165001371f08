# Writing checkpoints past the page cache

> Chains of increments and periodic full saves have been replaced by [layers](checkpoints-as-layers.md).

`larkspur` saves 8 GB every 30 s on a box whose cores are all training, and checkpoints may cost 3% of the
rate: about 29 core-seconds a save on 32 cores. So what matters is CPU for each byte, more than speed.

The plan was `object_store` for folders as well as S3. `crates/checkpoint/examples/write_cost.rs` writes 2 GB as
8 MB parts from 16 writers, each hashed (XXH3) and synced with its folder. Three rounds, ext4 on a virtual disk,
a lightly loaded machine:

| How | GB/s | CPU ms a GB |
|---|---|---|
| `object_store`'s `LocalFileSystem`, `with_fsync(true)` | 1.6, 3.2, 3.1 | 4,753, 530, 546 |
| `O_DIRECT` straight from a page-aligned tensor | 3.3, 3.2, 3.1 | 164, 180, 175 |
| `O_DIRECT` through a 1 MB bounce buffer | 1.9, 1.8, 1.7 | 318, 310, 320 |

Direct writes cost a third as much once the page cache is warm. The first buffered round cost nine times the
later ones. Our guess, not checked, is that it touched memory which the virtual machine had never used; if so, a
job that keeps filling the cache with new checkpoints would pay that until the cache had been round all of RAM.

So folders have a writer of their own (`folder.rs`, `direct.rs`), and `object_store` serves S3. The safetensors
header is padded with spaces until the values start on a 4 KB block, which the format allows. Listed rows go
before the values, so that both stay aligned. A file system that refuses `O_DIRECT` gets ordinary writes.

## Two choices that were reasoned, not measured

- **A slow S3 server and a dead one.** One timeout cannot serve both: 80 shards uploading at once may honestly
  take longer than the 15 s within which we want to report a frozen server. So a request gets two minutes, but
  after 3 s a small probe goes out beside it, and the request fails if the probe is ignored for 12 s.
- **Parts never make the store's folder.** If they did, a machine without the shared mount would save to its own
  disk and be acknowledged. The leader makes the folder, once; if it then vanishes, that is an error, not an
  empty store.

## At gigabytes a shard

`stepwise bench checkpoints` found these, on a box with a load average of 100 to 500, so single figures are rough.

- Saving 2 GB shards under training ran at 0.8 GB/s, 30% of the disk. A full save went row by row through a list of
  ids, was hashed on the one store thread, and had two buffers, so the disk idled during each sync. It now copies
  ranges, hashes parts side by side and has up to six buffers. The next runs gave 1.3 to 2.5 GB/s.
- Restoring stayed near 55% of the disk. We guessed at the first touch of the new shard's pages, having measured
  0.5 to 0.9 GB/s for that on one thread of this virtual machine and 3.3 GB/s on four. Copying on several threads
  did not help by itself (29% in the next run). The store's threads were also niced, which is right for saves and
  wrong for loads, since steps are waiting for those. With both changes, two runs gave 80% and 60%. We did not try the second alone.
- For `session.read`, first touch was a quarter of the profile, so the result is now paged in on several threads.
  That took 0.33 GB/s to about 0.45. Chunks from 256 KB to 4 MB made no clear difference. What is left is about a
  second of CPU a GB in each of the agent, the leader and the client.

Resharding and export have [an entry of their own](resharding-and-export.md).
