# A local user's first sessions raced for their credentials

**How it showed.** Several threads called `cluster.session(user="ada")` for a new user of `sw.local(tls=True)`. Some got `Denied`, because `cert.pem` did not exist.

**Cause.** A thread that found the user's folder took it for complete, while another was still filling it.

**Fix.** Threads look for the folder, and make it, under a lock.

**Test.** `test_threads_may_open_a_new_users_first_sessions_together`, in `tests/cluster/test_credentials.py`.
