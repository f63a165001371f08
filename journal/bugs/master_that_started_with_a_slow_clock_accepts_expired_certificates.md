# A master that started with a slow clock accepts expired certificates

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** A master started 30 days behind, and its clock was then corrected. It served `/metrics` to a user whose certificate was made, and had expired, after that.

**Cause.** `SteadyClock` keeps the time of day of its start for ever, and users' certificates are held to it too.

**Fix.** A node cannot tell a correction from a jump. So it holds users' certificates to the time of day, unless that is past its own certificate's end. Other nodes' are still held to the steady clock.

To ask other nodes for their time was rejected: it needs a new handshake, and does nothing for a single master.

**Test.** The last two in `tests/cluster/test_sick_masters.py`.

**Cost.** A clock that jumps ahead, but not past the node's own expiry, shuts out the users whose certificates end within the jump.
