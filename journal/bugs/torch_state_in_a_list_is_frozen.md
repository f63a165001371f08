# A module's state in a Python list is frozen

**How it showed.** A module counted its calls in a list. Loaded with an example on the meta device, it used the first count in every step, with no
warning.

**Cause.** A module is traced once. Changes to its plain attributes are noticed, but not those inside a list or a dict. With real values, the
comparison with PyTorch over two calls can notice the difference.

**Fix.** All that the module's attributes and code lead to is noted before a trace, and put back after it: containers, objects, small arrays, generators
of random numbers, classes, closures and globals. If the forward pass changes any of it, the module is traced again as a second call, and again with each
counter far ahead, each growing list long and each replaced tensor unknown. Unless those programs are the first one, it is refused. So a log or a cache still loads, and a counter that changes no result gets the
warning. A module that draws from Python's or NumPy's global generator is traced under two more seeds, in the same way. An object
that holds a lock, a queue or a thread is watched but not put back, since that would undo another thread's work.

**Test.** `tests/with_torch/test_plain_state.py`.

**Cost.** A module that keeps a record or a cache takes about five times as long to trace. One whose results depend on a counter in a plain attribute
used to get a warning, and is now refused.
