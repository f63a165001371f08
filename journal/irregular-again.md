# Has `irregular` become slower?

**Problem.** One pair of runs had `irregular` at 0.9 times `1ba85748`, against a target of 1.5. **We did not find a cause, and changed nothing.**

**Method.** Runs of 2.5 to 8 s on 8 cores of a Zen 4 whose other cores were busy. Runs of one build differed by a fifth, and sometimes by more.

| Steps a minute, in turns | `1ba85748` | Now | Ratio |
|---|---|---|---|
| `layered`, the default | 2,908, 2,077, 2,487, 2,411 | 2,592, 2,515, 2,222, 2,622 | 0.89, 1.21, 0.89, 1.09 |
| Its seeds 2, 3 and 4 | 2,454, 2,242, 2,516 | 2,147, 2,136, 2,460 | 0.88, 0.95, 0.98 |
| `layered`, placed by hand | 1,906, 2,366, 1,561 | 2,206, 2,285, 2,289 | 1.16, 0.97, 1.47 |
| `branching` | 3,617 | 3,259 | 0.90 |
| `encoder-decoder` | 787 | 983 | 1.25 |
| `random` | 5,099 | 5,894 | 1.16 |

With one placement for both, the workers do not seem slower than they were. If a loss is real, look next at the plan, and on more cores than its 8 to 11 tasks.

## Packing was our wrong guess

Packed products are 48% of the job's samples. With 64 rows, each weight is used little, and packing reads it cold with no arithmetic to hide that. So we left each kind of product unpacked, if its batch was at most 128.
Four clusters ran at once on the same cores, placed by hand, twice.

| Tasks' core-ms a step | AVX2 | AVX-512 |
|---|---|---|
| All packed, as it is | 150, 142 | 133, 123 |
| `x·W` not packed | 151, 146 | 131, 119 |
| Nor `dy·Wᵀ` | 154, 150 | 130, 118 |
| Nor `xᵀ·dy` | 162, 153 | 141, 124 |

That gains at most 3% with AVX-512, and loses with AVX2. It was three lines in `is_worth_packing`, and was not committed. Products and transposes are 54% of all samples in both releases.

## `heavy`

Three runs of 6 s, start included, made 460, 493 and 458 steps a minute, against 441, 464 and 423 at `1ba85748`. A step took 654 to 676 core-ms, of which agents took three fifths.
