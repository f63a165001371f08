# The first calls of `sw.local` failed when they came from several threads

**How it showed.** A program that started clusters from a pool of threads got `AttributeError: 'userbase'`.

**Cause.** Finding the executable called `sysconfig.get_path`, whose first call is not safe among threads in Python 3.11.

**Fix.** The two folders are looked up once, when the module is imported.

**Test.** `test_the_executable_is_found_without_a_call_that_is_unsafe_among_threads`, in `tests/client/test_local.py`.
