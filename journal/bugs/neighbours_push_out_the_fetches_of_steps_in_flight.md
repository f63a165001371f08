# Neighbours push out the fetches of steps in flight

**How it showed.** Beside dozens of jobs that fetch tens of KB a step, a break in a connection can end `sw.fit` with `ResultExpired`, though its fetches are under 64 KiB. No step is lost: call `fit` again, or lower `in_flight`.

The test pass on fixes found it. Beside 40 users who fetched 60 KB a step, a loop with `on_result` lost its replies for a moment and raised. `dd8ab6c7` gave every result.

The cause is the cluster's bound in `sharing/kept_fetches.rs`. It divides 24 MiB evenly, whether or not a fetch has reached its client. That is ten such steps for each of 41 jobs, and `fit` has 16 in flight. Delivered fetches should give way first.

`tests/cluster/test_kept_fetches_beside_jobs.py` shows it.
