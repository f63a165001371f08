# A safetensors header takes a task past its memory

**Still open.** (other) The headers of safetensors files count against no memory limit, so each user who can write under a read root can take about 200 MiB more of a task with crafted ones. Leave that much spare, or let no untrusted user write there.

**Found by** a review of the limits that `SECURITY.md` lists, at `dd8ab6c7`.

**How it showed.** `SECURITY.md` admits it. A warm start of one number, from a file whose header lists 260,000 empty tensors, added 92 MiB to a task whose limit was 64 MiB.

**Likely cause.** `HeaderRoom` in `crates/data/src/tensor_file.rs` gives each user a fixed room for headers, which is apart from the task's account of its memory.

**Test.** `test_a_files_long_header_does_not_take_a_task_past_its_memory` in `tests/open_bugs/test_open_access.py`.
