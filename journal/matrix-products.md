# Matrix products

*Partly overtaken: a summed axis of more than 1,024 is now [cut into a tree](whole-sharded-variables.md), and large products are [packed](packed-products-and-fused-layers.md).*

## The problem

Most of a `larkspur` tower's arithmetic is three products with 16 on one side: `x·W`, `dy·Wᵀ` and `xᵀ·dy`, where `W`
is 845×64. The result must have the same bits on every processor. A general library copies both operands into
panels first, and with 16 rows each copied weight is used only 16 times.

## What was measured

`cargo bench -p stepwise-graph`, float32, one core of a Xeon with AVX-512. Each figure is the median of 201 samples, in
microseconds, hot / cold; cold is after 8 MB of other writes, so the operands come from the shared cache. The machine was
busy, and whole runs were up to 1.8 times slower for both contenders. These are from a quiet run.

| m×k×n | `matrixmultiply` 0.3 | Our tiles | Our tiles, kept to AVX2 (another run) |
|---|---|---|---|
| 16×845×64, `x·W` | 19.6 / 33 | **10.2 / 18** | 24 / 34 |
| 16×64×845, `dy·Wᵀ` | 23.2 / 35 | **17.1 / 28** | 31 / 33 |
| 845×16×64, `xᵀ·dy` | 14.1 / 22 | **11.7 / 17** | 28 / 32 |
| The three together | 57 / 90 | **39 / 63** | 83 / 99 |
| 16×32×1 (another run) | 0.56 / 1.8 | 0.26 / 1.1 | 0.26 / 1.1 |
| 256×256×256 (another run) | 226 / 264 | 203 / 216 | 463 / 472 |

`matrixmultiply` used AVX-512 throughout, so the last column is not a comparison with it.

## The choice

Our own tiles, which read the operands where they lie. They are faster on every shape above, and their order of summation
is the simplest there is: each output is one chain of fused multiply-adds along the summed axis. Lanes hold different
outputs, never parts of one, so the bits do not depend on the vector width, the tile, the batch size or the transpose
flags. `crates/tensor/tests/kernels.rs` compares every instruction set and layout with that scalar definition.

The price, reasoned and not measured: rounding error grows with the length of the chain; a long dot product of two vectors
runs at one multiply-add for each latency; matrices far larger than the second-level cache will lose to a library that
packs; and a processor with no FMA gets the right bits very slowly.

## What did not work

- **The first `dy·Wᵀ` was no faster than the library** (24.3 against 24.0 hot). It computes `W·dyᵀ` so as not to transpose
  `W`, but then transposed the answer an element at a time. It fell to 17.3 with vector transposes, although the benchmark
  gained a recycling pool in the same change, which left the library at 23.4. It is still the slowest of the three: with
  one vector across, each multiply-add needs a load of its own.
- **Timing on the plain heap misled.** Fresh heap tensors are cleared and only 16-byte aligned, which a worker's are not.
  `xᵀ·dy` took 17.5 there, and the library 20.5.
- **Prefetching the next tile of the output** was meant to help `xᵀ·dy` cold. It gave 12.0 / 18 against 11.7 / 17, and was removed.
