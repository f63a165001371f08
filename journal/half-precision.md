# Sixteen bits as a way to store

**Problem.** A production model's tables take 97 GiB in float32, and TorchRec users keep them in 16 bits. Results must still equal the serial run.

| Question | Choice | Not chosen |
|---|---|---|
| Arithmetic | None. The package puts a cast before every operation, in two places: `base.tensor` and `emit` | Kernels for two more types: 40% more of their code, and a rounding after every operation |
| A gradient's type | float32 | The value's own. A mean over 102,400 examples underflows float16, and a hot row's sum stalls in bfloat16 |
| Rounded updates | More graph: sum duplicates, read, add, round, assign | A new kind of update in shards, the serial interpreter and owners. It would allow two additions in a step, which we refuse instead |
| Random bits | A key for each row, hashed with each value in one elementwise operation | A random tensor, which depends on a row's position in the batch, and so could not be made beside the shards |

The planner and the workers needed no change: the rounding is row-wise, so shards and owners do it. Equal values in one row round alike. That correlates them, and biases nothing.

**What failed first.** One check of "is it a float?" in the gradients was missed, so `sw.grad` silently gave zeroes. The tests now compare every public function, and gradients through branches and loops, with float32.

[Gradients in 16 bits between machines](a-ranker-on-slow-links.md#sixteen-bits) came later.
