# Larkspur's ids, made inside the towers

Each tower must draw 416 ids a step whose ranks are Zipf(1.1) over 1,201,923 rows, from operations in the graph.
If the draw is off, a step touches the wrong number of rows and we are timing another job.

The exact method searches a table of cumulative weights. That is a 9.6 MB constant in each of 400 tasks, so we
did not try it in the graph, and used it only as the reference. Rejection sampling needs a loop, which graphs
lack. What is left is to invert the integral of `x ** -1.1` and round. With this exponent the inverse is
`u ** -10`: four multiplications and a division. Plain rounding would give the first rank 11.5% too much weight
(by arithmetic), so the range of `u` is cut short to give that rank exactly its own.

| | Exact table | Ours |
|---|---|---|
| Distinct rows in a full-size step, mean of 20 | 66,833 | 66,793 |
| Weight of ranks 1, 2, 3, 4 and the last, against the truth | 1 | 0.998, 1.023, 1.009, 1.004, 0.998 |
| Total variation from the truth | 0 | 0.0018 |

`u` is a float64. The rarest rank has a probability of 2.5e-8, below a float32 uniform's step of 6e-8, so with
float32 some rows could never be drawn.

`--input feed` runs the same recipe (`bench/clicks.py`) in NumPy. A full-size batch took 6 to 8 ms on one core of
a busy machine, about the step time that we aim at, so four threads make batches ahead. Each is a function of the
seed and the step's index, which is what lets a rollback and `--verify` make it again.

## What the figures mean

- The rate runs from the first submission to the last result, with no warm-up left out, and counts only the steps
  that still stand.
- A run lasts 65 s unless told. At 60 s only one of the 30-second checkpoints would fall inside it, which is half
  their cost in a long run.
- `busiest_machine_bytes_per_step` adds what a machine sent to what it received, as its agent counts them.
