# Understated parts escaped the limit on the store

**How it showed.** A user uploaded parts of 32 MiB, named each as a variable's first value with a size of one byte, and so kept 640 MiB under a limit
of 64 MiB.

**Cause.** Agents write uploads, and the leader knew their sizes only from the client.

**Fix.** Whoever writes an uploaded part puts the size of its piece in its name, and the leader refuses a step that states less. A forged name does
not name the file, which is then swept. Asking the agents or the store for sizes would have added a wait, and a way to fail, to every upload.

**Test.** `no_variable_starts_from_a_part_whose_size_is_understated`, in the coordinator's `tests/first_values.rs`. The simulator's store now counts
row ids in a part's size, as a real one does.
