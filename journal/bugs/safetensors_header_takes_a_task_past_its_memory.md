# A safetensors header takes a task past its memory

**Found by** a review of the limits that `SECURITY.md` lists, at `dd8ab6c7`.

**How it showed.** `SECURITY.md` admits it. A warm start of one number, from a file whose header lists 260,000 empty tensors, added 92 MiB to a task whose limit was 64 MiB.

**Cause.** `HeaderRoom` in `crates/data/src/tensor_file.rs` gives each user a fixed room for headers, which is apart from the task's account of its memory.

**Fix.** A header is read 1 MiB at a time and cut into its members, and only a hash and a place are kept for each, 4 MiB at most (`tensor_file/entries.rs`). One user's headers now have room for 6 MiB while they are read, and as much while they are kept. To charge them to the task's account was weighed, but a sound file would then be refused on a full task. The JSON library's own streaming holds a whole name, or a byte for each level of nesting.

**Test.** `tests/cluster/test_file_headers.py`.

**Cost.** A file whose header is over 1 MiB takes one more small read for each range of a tensor.
