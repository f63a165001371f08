# The same bits from every kernel

*Partly overtaken: [most elementary functions have been rewritten](kernels-against-numpy.md).*

## The problem

A step must equal the serial run bit for bit, wherever its operations land. Machines differ in vector width, the planner
runs an optimizer on one shard's rows at a time, and a tensor may start anywhere in a buffer.

## Decisions

**One source, compiled for each instruction set.** Loops are plain Rust, inlined into a function for AVX-512, one for
AVX2 and a portable one, and picked at run time. The compiler may not reorder floating-point sums, so the three agree
by construction, and a sum that should vectorize has its 16 lanes written out. Only matrix products use intrinsics.

**One NaN.** When two NaNs meet, x86 keeps the first operand's payload, and the compiler may swap operands differently in
a loop's body and its tail. So every arithmetic kernel replaces any NaN that it writes with the same one. This was a
precaution from reasoning: no mismatch was seen first, and its cost was not measured alone.

**Our own `exp`, `log` and `pow`.** The system's differ between machines, and the `libm` crate's are scalar. Ours have no
branches or tables, so they vectorize: 1.2 ns an element for float32 `exp`, 4.8 ns for float64 `pow`, and 4.9 ns for a
normal random number (0.7 ns for a uniform one). In tests they stay within one unit in the last place of `libm`, and small
integer powers are exact. `sin`, `cos`, `tanh`, `erf` and `expm1` still use `libm`.

**Lengths are inputs.** The gradient of `mean(loss)` needs the length of `loss` and not its value. Taking the tensor for its
shape would make every replica wait for every other in mid-step. So a shape attribute has gaps that scalar `dim` operations
fill, and shape rules track which varying lengths are equal. Two different varying lengths broadcast to a new one, since
either may turn out to be 1; sigmoid cross-entropy does not broadcast, so the usual loss keeps its batch's name.

## What went wrong

- A function marked `#[inline(always)]` but passed by name was not inlined into the vector loop. Cross-entropy of 16
  elements took 2.2 µs; wrapped in a closure it takes 0.39. The bits were right both ways, so only the benchmark showed it.
- Unoptimized test builds do not vectorize, so comparing instruction sets there proves little. The tensor crate is
  now optimized fully in tests too, which costs about 25 s whenever it changes.
- Adding two scalars took 126 ns. Dropping `Arc::get_mut`'s lock and the `memcpy` of shapes gave 87 ns, and a path for
  scalars 62 ns.
- Random calls showed that `max` over an empty axis failed although it claimed that it never could.
