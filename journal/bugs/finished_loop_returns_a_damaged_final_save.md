# A finished loop returns a damaged final save

**Found by** the second test pass on the clients, by reading.

**How it showed.** A loop was run again after the store had lost the parts of its final save. It returned that checkpoint, which could not be loaded.

**Cause.** The save that came first checks only what the newest checkpoint needs.

**Fix.** The leader looks for the older one's parts, as it does before it gives a name. If any is missing or damaged, the loop warns, and returns the next whole final save or makes one. To raise would stop every rerun of the program at that loop.

**Test.** `test_a_finished_loop_does_not_return_a_final_save_that_the_store_has_lost` in `tests/client/test_programs_run_again.py`.

**Cost.** One more listing of the store for such a call, and a new request in protocol 13. A leader of `dd8ab6c7` makes no check.
