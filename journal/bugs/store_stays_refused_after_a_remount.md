# A store stayed refused after it was mounted again

**How it showed.** After a folder store had hung for two minutes and been mounted afresh, tasks refused it for good, so no save succeeded.

**Cause.** Once 128 threads had been left behind, the watchdog failed every call until one of them returned. A new mount frees none.

**Fix.** One call is let through every 20 s, and if it returns, the stuck threads are forgotten. Each call has a thread of its own, since those would
use a pool up. The watchdog of data files already probed. It stays apart, because it watches single calls and has no runtime.

**Test.** `a_file_system_that_is_mounted_afresh_is_used_again_though_its_threads_stay_stuck`, in `crates/checkpoint/src/watchdog.rs`.

**Cost.** A thread is started for each operation on a folder store, and a long outage leaves one more behind every 35 s.
