# The main job on two processors

**Problem.** On 8 cores of a Zen 5, the new hot path had taken a step to about 200 core-ms. Its first run on a quiet box of 32 cores took 370, and did not beat the hand-wired code.

**A wrong guess.** We blamed the number of cores: cache lines that cross between chiplets, and waking idle cores. But the quiet box was a Zen 3, with no AVX-512 and half the second-level cache,
and on 8 of its cores a step took 315, 366 and 455 core-ms, while its host was busy. We had never compared the two on one processor. The new path has not been timed on 32 quiet cores of a Zen 5.

**Exchange and pinning,** at `d9b3ebb3` on the Zen 3. Three turns of 10 s with no save. The rate is that of the second 5 s.

| | Steps a minute | Core-ms a step |
|---|---|---|
| Striped, the default | 3,936, 4,020, 4,140 | 368, 363, 357 |
| Direct | 3,852, 3,864, 3,876 | 369, 372, 370 |
| Striped, with two compute machines pinned to each of 25 cores | 3,972, 4,152, 4,116 | 342, 322, 327 |
| Direct, pinned likewise | 3,684, 3,864, 3,864 | 355, 347, 348 |
| Hand-wired | 3,957, 3,990, 4,068 | |

Stripes gain 2 to 7%, and stay. Pinning saves a tenth of the processor and gains no steps, so it stays out.

**All changes together,** at `04b0d672`: 4,025, 4,152 and 4,167 steps a minute, in turns with `1ba85748`'s 3,094, 3,247 and 3,351. That is 1.28 times, where nearly 3 was the aim.
Memory was 10.8, 10.8 and 10.9 GiB against 11.2, 10.2 and 10.2.

**What bounds it now.** A quarter of the cores are idle, and less work on compute machines gave no more steps. The likely cause is the ten parameter agents: each has 7.5 ms of work on one thread in a step of 14. [A trace](agents-on-a-zen-3.md) later showed otherwise.

**Levers not yet tried:** taking work off those agents' one thread; waking an agent once for each fan-in; a static arena; fewer instructions in a tower; and a profile on AVX2, since every one so far was on AVX-512.
