# Loading a module writes made-up values to its open log

**How it showed.** A forward pass printed its count and `float(h.mean())` to a file that was already open. After `sw.torch.load`, the file had lines such as
`806400000 1048576.0`. A write goes wherever the module sends it, so a module that seeks first would overwrite what was there.

**Cause.** To see whether a counter or a tensor's values matter, the module's code is run with made-up ones. Only `torch.save`, Python's `open` and the calls that
make, rename or remove a path are replaced meanwhile. As removal is skipped, a temporary file is left behind.

**Still open.** The methods of an open file cannot be replaced, and neither can all the ways to reach a database or a service. Turn such logging off while loading.

**Test.** `test_nor_does_it_write_to_a_file_that_is_already_open`, in `tests/with_torch/test_questions.py`.
