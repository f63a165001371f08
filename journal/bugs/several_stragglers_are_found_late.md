# Several very slow machines are not always found within 3 s

**How it shows.** In the simulator, three of twelve compute machines keep stopping for 0.4 s. With seed 4, only one had been left out after 9 s, and all three after 11. The job made 4 steps in 2 s meanwhile, against 126.
Seeds 7, 14, 22 and 32 also miss the pace, so 5 of the first 40 do.

**Cause.** Not traced. Seed 4 passed at `a75e822b`, and the policy has not changed since. The other four were never run before, so we do not know whether they are new.

**Still open.**

**Test.** `so_it_has_when_only_one_of_them_is_found_at_first` in `tools/simulator/src/pace.rs`, which is expected to fail. It is seed 4 of the test before it, with the same limits.
