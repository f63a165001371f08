# Waits for room for a header looked like a hung folder

**How it showed.** A dozen reads of one safetensors file, whose user had [no room for its header](headers_of_many_files_escape_task_memory.md), ended with
"the file system does not answer". The task then took that folder for hung, which shortens its patience with every user's files there.

**Cause.** Each read waited 2 s for room while it held the lock on the file's header. The watchdog counts a wait for that lock as a call to the file system.

**Fix.** A read waits for room before it takes the lock.

**Test.** `reads_that_wait_for_room_for_a_header_do_not_take_their_folder_for_hung`, in `crates/data/src/tensor_file.rs`.
