# Slices of one tensor fill an evaluation's replay

**Found by** the second test pass on the clients, by reading.

**How it showed.** A stream gave small slices of one large PyTorch tensor. When the evaluation had to start again, it was refused, though its batches were far below the limit.

**Cause.** PyTorch pickles a slice with all of its storage.

**Fix.** Such a value is cloned first.

**Test.** `tests/with_torch/test_evaluated_slices.py`.

**Cost.** One more copy of each such batch, up to the limit.
