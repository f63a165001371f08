"""What every test needs."""

import signal

# A shell starts background jobs with Ctrl-C ignored. Tests that press it need it, here and in children.
signal.signal(signal.SIGINT, signal.default_int_handler)
