# A local user's first sessions raced for their credentials

**How it showed.** Several threads called `cluster.session(user="ada")` for a new user of `sw.local(tls=True)`. Some got `Denied`, because `cert.pem` did not exist.

**Cause.** A thread that found the user's folder took it for complete, while another was still filling it.

**Fix.** Threads look for the folder, and make it, under a lock. It is on a file, since with one in memory a program's forks still raced, and hung if they inherited it held.

**Test.** `test_threads_may_open_a_new_users_first_sessions_together` and the one after it, in `tests/cluster/test_credentials.py`.
