# Loading a module lost what the program really wrote or logged

**How it showed.** After `sw.torch.load` of a module that counts its calls, a file lacked what had been written to it just before, even one that the module never used,
and a gzip file was unreadable. If the forward pass called `logging.info` before logging was set up, or opened its log in a memoized function, nothing reached that log ever after.
Other threads' logs and standard error were dropped while a module was traced.

**Cause.** Each layer of an open file drops writes in a made-up call, so a flush handed real data to a layer that dropped it. Tracing replaced `sys.stderr`, which a new handler kept,
and disabled logging for the whole process. A memoized function kept the null device that a made-up call had been given.

**Fix.** Files are flushed before any layer is closed off, and `flush` does nothing in the call. `sys.stderr` stays the same object, and it and the loggers are silent
only in the thread that traces. A memoized function of the module's forgets each result that is or wraps the null device, and keeps its other files, which opening again
might empty. An object that threads share loses such a file too, and a logging handler that was given one opens its own file when it is next used.

**Test.** `tests/with_torch/test_logging.py`. It replaced `test_made_up_calls.py` when [the four rules](../tracing-pytorchs-own-path.md) ended made-up calls, and with them the guards on files.

**Cost.** Open files are flushed early. A critical message from a traced call is dropped, as the others were.
