# A failure that did not come back

One cluster test failed once, and its output was lost. By its position it was probably `test_random_graphs` on five
machines, which compares bits with the serial run. **The cause has not been found.** About 3,300 cases passed just
afterwards, and then these, on six cores of a loaded machine:

| Guess | What was run | Cases | Failed |
|---|---|---|---|
| A race that load brings out | The suite's 60 seeds, again and again, on `df7a8f6` | 2,160 | 0 |
| A rare graph | Fresh seeds | 2,100 | 0 |
| It was the test on one machine | The suite's seeds | 240 | 0 |
| A timeout | A pause in each case: the master for up to 16 s, an agent for up to 10 s, a task, the client, or all | 388 | 0 |
| A change of plan, or a rare placement | `8d043d6`, altered to review a plan every few steps, take any new one, and place at random half the time. Plans were replaced 1,014 times | 1,680 | 0 |

Reading the lending of shared memory, the planning and the client's redialling showed no fault either. A full or
stalled disk, which would fail a step that waits for its manifest, was not tried.

A seed fixes the graphs, but not the plans or the order of the clients' steps. So a failure now prints the command for
its case, the first plans, the committed order, the load, and what every node logged meanwhile.
