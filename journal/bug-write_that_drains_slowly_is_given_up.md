# A write to S3 that drains slowly is given up

**How it showed.** Through a proxy on the same machine that passed 120 kB/s on each connection, every save of a 4 MB variable raised `SaveUnfinished`.
With 0.2 it took 34 s. It still does with packets of Ethernet's size, for which the kernel keeps smaller buffers.

**Cause.** [The fix for saves that hung](bug-save_hangs_on_a_store_that_takes_no_writes.md) counts a write as silent 15 s after the socket has taken its
last byte. On loopback the socket holds megabytes, which may need longer than that to leave.

**Still open.** In part. To wait longer for every write was rejected, since the bound of 30 s on a silent store rests on those 15 s. Instead one write that has
been given up is left to go on (`SlowWrites`). If it succeeds, the link was only slow, and for ten minutes writes may be silent for that much longer. So saves
succeed again, but the first one can raise `SaveUnfinished`, and a slow store that then stops is noticed late once. The fix left to try is to limit what the
socket holds with `TCP_NOTSENT_LOWAT`, or to watch its queue. The HTTP client does not lend out its sockets, so either needs a connector of our own.

**Test.** `a_write_goes_on_while_its_last_bytes_are_still_leaving_the_buffers`, in `crates/checkpoint/tests/store.rs`, is expected to fail. The test after it
shows that a later try succeeds.
