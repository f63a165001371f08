# Loading a module wrote made-up values to its open log

**How it showed.** A forward pass printed its count and `float(h.mean())` to a file that was already open. After `sw.torch.load`, the file had lines such as
`806400000 1048576.0`. A module that seeks first overwrote what was there. Databases and tracking services got such values too, and temporary files were left behind.

**Cause.** To see whether a counter or a tensor's values matter, the module's code is run with made-up ones. Only `torch.save`, Python's `open` and the calls that
make, rename or remove a path were replaced meanwhile.

**Fix.** In such a call, and in its thread only, every open file drops what is written, and `os.open` gives the null device. A socket, a pipe, a queue, a pool,
a new process or a database's query stops the call before anything is sent. It is then traced again without the library's function that was logging, or without
the nearest one that is named as a log, so that what follows is still judged. If there is neither, the module is refused.

A thread that the module's own code starts in such a call does not run, and joining it returns at once. Any other wait after that stops the call, as it might never end. Stopping at
every start would refuse a module that saves in the background, and would leave a library without its worker. So a thread that a library starts does run. So does one that polls, or that has a queue, a lock or an object
that threads share. Those are not put back after the call, so a logger would go on counting on a flusher that never ran, and lose every real line.

**Test.** `tests/with_torch/test_logging.py`, which has replaced `test_made_up_calls.py`.

**Cost.** One search of the heap for open files, and one more trace for each function that is skipped. A counting module that queries a database directly is refused, as is one that
needs a result from a thread that it starts.

**What was left open.** The guard does not reach native code that writes by itself, nor a thread that runs: one that polls the module's attributes, or a worker that is handed values as it starts.
Guarding every thread would drop the program's real writes. Only another process could contain those, and a program with PyTorch's threads cannot be forked safely.
`test_native_code_writes_no_made_up_values` shows it.

**In the end.** It is gone with [the four rules](../tracing-pytorchs-own-path.md). No count is made up, and a value prints as dots. See `tests/with_torch/test_logging.py`, which replaces the tests named here.
