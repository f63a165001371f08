# Several very slow machines are not always found within 3 s

**How it shows.** In the simulator, three of twelve compute machines keep stopping for 0.4 s. With seed 4, only one had been left out after 9 s, and all three after 11. The job made 4 steps in 2 s meanwhile, against 126.
Seeds 7, 14, 22 and 32 also miss the pace, so 5 of the first 40 do.

**Cause.** There were three.

- *Detection.* A lag of 200 ms counted after three pings running. But the next ping often goes just after a late answer, while the machine is still awake, and its prompt answer started the count again.
- *A plan that was not running.* The check at each tick looked only at installed plans with steps in flight. If a new plan had just been adopted, the old steps crawled on a retired one, or the new one waited for the stragglers to install it, and nothing planned again (4, 14, 22, 32).
- *A step that seldom runs.* A variant with no measured pace of its own never left a straggler at once, and no variant's running steps were ever started again, since they were looked up by their original's fingerprint (7).

**Fix.** Three such delays among the last five count, if they are twice the median machine's longest. Without that condition, a cluster whose every machine stops for up to 250 ms had one left out. Any step that is running or next in its queue is checked, and one with no pace goes by the slowest of its workspace.

**Test.** In `tools/simulator/src/pace.rs`, `with_a_quarter_of_the_compute_machines_very_slow_the_job_has_its_pace_back_within_3_s` now runs all 40 seeds. `no_machine_is_left_out_for_the_stalls_of_an_ordinary_host`
stops all of the machines, or a quarter, for 7% of the time in spells of up to 40, 120 or 250 ms.
Over 200 seeds, the first 3 s now have at least 79 steps and 101 at the median, where the first 40 seeds had at least 3. Seed 95 still misses the test's three quarters, with 97 steps against 130: all three are out by then, and that is the pace of the nine that are left.
