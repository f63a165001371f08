# One user's bad part failed a neighbour's reads

**How it showed.** A user named a part that the file system refused to open. Other users' writes and restores on that task then failed as if the store
were away.

**Cause.** After any failure of the store, a task failed all the requests that were waiting, so that each need not wait out a silence.

**Fix.** It does that only after a failure that took over 4 s, which no user can bring about, and [only to those that have waited long](two_users_silent_files_hold_up_a_third.md). A prompt refusal fails only the requests of its own
workspace, and leaves the others' share of the store as it was.

**Test.** `a_part_that_the_store_refuses_fails_no_read_of_another_workspace`, in `crates/node/src/store.rs`.
