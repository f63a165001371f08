# A forked child kept a closed session running

**How it showed.** Under TLS, a program forked and then closed its session. Its endless step held its variable until the child had exited.
The same happened if the program died, with or without TLS.

**Cause.** The leader learns of a session's end from its socket's, and the child had a copy of that descriptor.

**Fix.** A link shuts its socket down when it ends. A forked child also replaces its copies of the sessions' sockets with `/dev/null`, which
covers a parent that is killed.

**Test.** `test_a_forked_child_does_not_keep_its_parents_step_running`, in `tests/client/test_interruptions.py`.

**Cost.** A link takes two descriptors.
