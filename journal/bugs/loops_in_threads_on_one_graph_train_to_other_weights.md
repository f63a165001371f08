# Loops that run in threads on one finished graph end with other weights than each does alone

**Found** at `dd8ab6c7`, by the independent test pass on leads.

**How it showed.** A few loops in a hundred ended with other weights.

**Cause.** Compiles add to the graph, with no lock and with one scope for all threads. And a step's resets depended on whether any other update in the graph was dense.

**Fix.** Building holds a lock, each thread has its own scope, and resets depend on no other update. That also ends the leads on an update that is never run, and on optimizers built in threads.

**Test.** `test_threads_that_build_and_train_on_one_graph_get_the_bits_of_one`, and the two before it, in `tests/cluster/test_table_upkeep.py`.

**Cost.** A thread that loads a PyTorch module holds up other threads' building and compiling, but not their steps.
