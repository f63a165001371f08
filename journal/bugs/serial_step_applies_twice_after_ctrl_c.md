# Ctrl-C made a serial session apply a step twice

**How it showed.** After Ctrl-C in `sw.serial()`, the step's updates stood but its key was free, so resuming trained on that batch again.

**Cause.** Python raises `KeyboardInterrupt` as soon as native code returns, which was between the updates and the line that recorded the
key.

**Fix.** The native call records the key before it returns. The session also takes its lock directly, and no longer through a generator that
an interruption could leave holding it.

**Test.** `test_ctrl_c_leaves_a_serial_step_with_its_key`, in `tests/client/test_interruptions.py`.
