# Crafted files killed a task

**How it showed.** A Parquet file with groups nested 20,000 deep overflowed the stack of a task. A safetensors header of tiny objects took a hundred
times its size.

**Cause.** The Parquet decoder follows groups by recursion. The header was parsed into a tree of values.

**Fix.** `data::schema` walks the schema first, and refuses one that is deeper than 64 or would take over 64 MiB. That also stops a long name above
many columns. A header is kept as text, one entry for each tensor. What the decoder takes for row groups and pages is
[another matter](parquet_pages_escape_task_memory.md).

**Test.** `test_a_crafted_schema_is_refused_before_it_is_decoded` and `test_a_header_of_tensors_takes_little_more_memory_than_its_text`, in
`tests/cluster/test_awkward_files.py`.

**Cost.** A safetensors file with a header of over 32 MiB, or over 262,144 tensors, is refused.
