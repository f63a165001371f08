# Every kernel against NumPy

**Problem.** Only the main job's operations had ever been timed. `stepwise bench kernels` now times 390 pairs of an operation and a
type against NumPy on one core. At first `tanh` took 32 times as long, `sin` 14, `sort` 35 and `argmax` 6.

**The first table was mostly wrong.** Even negation took 6 times as long for floats, and 1.1 times for int32. The system's
allocator was giving each result's pages back to the kernel, until a larger block had raised its threshold. Tasks have a pool and
never paid that, but `sw.serial()` did, so it now recycles large buffers too.

**What changed.**

- The elementary functions are one generic source, in each type's own precision. Before, float32 went through float64 or scalar
  `libm`. Angles over 100,000 still go to `libm`, element by element, so a value's bits do not depend on its neighbours. The
  logarithm and sine behind normal random numbers are untouched, since checkpoints rely on their bits.
- Searches and sorts compare integer keys, and a sort packs each key with its position.
- Integer reductions let the compiler choose their order, and division by one integer multiplies by its reciprocal.
- A short broadcast row is repeated into a tile, and gathers, steps, repeats and running sums of single elements have own loops.

**Result.** On a quiet AMD EPYC with NumPy 2.4.6, the median ratio is 0.97, and 379 of 390 are within 2. On a busy Intel Xeon more
were over. [The table](../docs/kernels.md) lists both, with the reasons.

**Later,** the worst misses were taken up. These figures are from a busy Intel Xeon, for 131,072 elements.

- A sort now sends eight short lines through a sorting network together, one in each lane. With integer records the compiler did not vectorize it, and it took 1.65 ms as
  before. Records that are also ordinary positive doubles compare with one instruction on every processor, and it takes 0.55 to 0.7 ms. Wide keys lose their last bits
  to the position, and the few ties are sorted afterwards.
- A long dot product runs eight leaves of its tree side by side. Taking 16 steps of each in turn gave 150 µs in float32, and one step of each 81.
- `erf` in float64 is two polynomials, in place of scalar `libm`. Its last bits changed.

After that, 6 of 394 cases were over 2 on the quiet EPYC, and 14 in a run before gathers of single elements were tightened.

**The last six** were then taken up, and one was mended.

- The integer `signum` did not vectorize, and a clamp does: int32 went from 2.6 to 0.9.
- A `sort` of bare values, with 32 or 16 lines in the network at once, is `4ac99dc`. On a busy Xeon it took 410 µs for 32-bit types and 570 to 770 for 64-bit ones, where
  NumPy takes 165 and 350 to 450, and `argsort` alone 470 to 770. The network alone takes as long as all of NumPy's sort. That was too little for another operation, and `daf0f2d` removes it.
- We guessed that `dot`'s leaves, which lie whole pages apart, compete for one set of the cache. With each started a line further on, float32 was still 2.4 times NumPy's there.
- We guessed that the transposed product's bands of 8 rows wasted its tiles of 6. With bands of 24 (`d30924f`) it was 2.3 times NumPy's, against 2.2.

**Not done.** Only the ratios from before and after on a busy box show each change's own gain; none was timed alone.
