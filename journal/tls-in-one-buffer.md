# TLS records in one buffer, with a wider cipher

**Problem.** The main job seals and opens 53 MB a step. The cipher needs about 14 core-ms for that, and TLS took 37 and some copies. rustls's usual interface keeps buffers for each connection.
An agent has up to 50, and uses each twice a step, so every one is out of the cache. [Our own record layer](own-tls-records.md) had mended that, and was removed as too much to audit.

| Option | Result |
|---|---|
| rustls's unbuffered interface, with one buffer for all of a thread's links, and records of 16 KiB | Kept |
| AWS-LC in place of ring | Kept |
| rustls 0.24, which seals out of place and opens in place | Read, not built. It is a pre-release, and its providers are two versions behind it. It would save three copies within the cache, perhaps 3 core-ms |

Each figure is from three runs of 7 s at full size with shards of 10 MB, on 8 cores of a busy box. Totals drifted by 20%, so the agents' time is given over the tasks', which did not change.

| | Before | After |
|---|---|---|
| One buffer: agents' time over tasks', in turns | 1.48, 1.62, 1.48 | 1.39, 1.40, 1.39 |
| AWS-LC: the cipher's share of all samples, not in turns | 5.2%, 5.2%, 5.0% | 4.0%, 4.0%, 3.7% |

That is about 14 and 3 core-ms of 280.

**A wrong guess.** We had twice read the unbuffered interface and passed it over, since it makes as many copies as the other. But a copy within the cache is nearly free. The cost was in the cold lines.

**What AWS-LC costs:** 4 MB of executable, and 100 core-seconds of a first build. Its default source of entropy added 30 ms to a process's first use, so `.cargo/config.toml` has it seed from the kernel, as ring did.
rustls has also deprecated ring. Its cipher has [come back](agents-on-a-zen-3.md) for processors without AVX-512.
