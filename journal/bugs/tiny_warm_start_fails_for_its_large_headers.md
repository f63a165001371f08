# A tiny warm start failed for the time that its large headers took

**How it showed.** With no fault, 200 variables of four bytes, each from another file of 250,000 tensors, ended after 25 s with `Unavailable`: "the checkpoint store made no headway".

**Cause.** [Large headers are read in turn](headers_of_many_files_escape_task_memory.md). Progress renews a client's patience only for work of a mebibyte or more, and the leader
counted the rows alone.

**Fix.** Once a range has been copied from a file, its warm start counts as at least that large.

**Test.** `a_tiny_warm_start_renews_patience_once_its_file_has_answered`, in the coordinator's `tests/first_values.rs`.

**Cost.** On a store that crawls, such a warm start goes on for as long as its ranges keep ending. A silence still fails it in time.
