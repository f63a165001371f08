# A program that is run again raises for its own later loop

**How it shows.** A program's second loop raises, and its batches are rolled back. When the program is run again, its first loop, which had finished, raises `StepsLost` for them.

**Cause.** Since `fb29d3d3` the batches of a loop that has raised count as a change, because it may never be resumed. The leader's reply no longer tells such a loop from one that has ended.

**Fix.** The reply lists the loops that have raised. A finished loop that a program passes over accepts the loss of batches that an earlier program of its run left, as it does if that one was killed.

**Test.** `test_a_program_that_is_run_again_keeps_the_points_of_its_finished_loops[True]` in `tests/client/test_fit_curves.py`.
