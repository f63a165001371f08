# A master that started with a slow clock accepts expired certificates

**Still open.** (other) A master that starts while its clock is behind accepts expired certificates for as long as the clock was behind, even after it has been set right. Restart a node after correcting its clock.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** A master started 30 days behind, and its clock was then corrected. It served `/metrics` to a user whose certificate was made, and had expired, after that.

**Likely cause.** `SteadyClock` keeps the time of day of its start for ever, and users' certificates are held to it too. No fix has been tried.

**Test.** `test_a_master_refuses_an_expired_certificate_once_its_clock_is_right` in `tests/open_bugs/test_operators_tools.py`.
