# Replaying a run on 1.2 TB in one process

**Problem.** `--verify` and `--verify-record` replay a run through the serial interpreter, which made every variable
whole. The main job's true size could therefore not be checked at all.

**Options.** A sparse file mapping would cost a page of 4 kB for each row of 128 bytes, and the rows are scattered by a
hash. Renumbering the ids in the benchmark would check another graph than the one that ran. So the interpreter itself
now stores only the written rows of a variable over 64 MiB whose initializer is a seed or a scalar, and computes any
other row when it is read. A step that reads or updates the whole variable makes it dense first.

**A wrong guess.** At first any `Read` node made its variable dense. But an optimizer's state is placed near a read of
its table, and that read stays in the step though nothing uses it. Only reads that are used count now.

**What is compared.** Every fetch of every step, which depends on every row that the step read. Reads of the final
variables pass through the leader, so above 4 GB they are compared by evenly spaced rows: one in 2,344 at the true size,
unless `--record-mb` is raised. A write that was lost from a row which no later step read is caught only if it falls in
that sample. Losing one shard's writes for a few seconds would be.
