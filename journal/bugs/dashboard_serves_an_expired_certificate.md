# The dashboard served an expired certificate

**How it showed.** A connection that was opened before its certificate expired was served for up to ten minutes afterwards.

**Cause.** Only the connections of clients were told when their certificates would expire.

**Fix.** A visitor's connection ends at that time too.

**Test.** `test_the_dashboard_hangs_up_when_a_certificate_expires`, in `tests/cluster/test_security.py`.
