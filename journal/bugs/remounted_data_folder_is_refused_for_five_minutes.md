# A data folder that is mounted afresh is refused for five minutes

**Found by** the test pass on untried promises, at `f863f90e`. It is in `dd8ab6c7` too.

**How it showed.** A hung folder was unmounted and mounted again. Steps went on raising `Unavailable` for 300 s.

**Cause.** Retries leave 16 threads in a hung folder within about 20 s. After that a task tried one read every 300 s, and a new mount frees no thread.

**Fix.** It tries every 20 s, as the store does.

**Cost.** While steps keep trying a hung folder, each task leaves 180 threads an hour in it, where it left 12.

**Test.** `a_folder_whose_threads_never_return_is_tried_again_within_a_calls_bound` in `crates/data/src/watchdog.rs`.
