# A write to S3 that drains slowly is given up

**How it showed.** Through a proxy on the same machine that passed 120 kB/s on each connection, every save of a 4 MB variable raised `SaveUnfinished`.
With 0.2 it took 34 s. It still does with packets of Ethernet's size, for which the kernel keeps smaller buffers.

**Cause.** [The fix for saves that hung](save_hangs_on_a_store_that_takes_no_writes.md) counts a write as silent 15 s after the socket has taken its
last byte. On loopback the socket holds megabytes, which may need longer than that to leave.

**Fix.** Bytes that leave the socket count as progress too (`checkpoint::send_queue`). The HTTP client does not lend out its sockets, so each large write
has a client to itself, whose connections are looked up by their addresses in the kernel's table, and only while the socket takes nothing. What a peer
holds in its own buffers cannot be seen, and a proxy on loopback held 1.8 MB. So a peer has one more second to answer for each that it kept the write
waiting, up to ten. `SlowWrites` is gone. It failed the first save, and after that could let a dead store go unnoticed for two minutes.

**Test.** In `crates/checkpoint/tests/store.rs`, `a_write_goes_on_while_its_last_bytes_are_still_leaving_the_buffers` and
`a_peer_that_was_slow_to_take_a_write_has_a_little_longer_to_answer`.

**Cost.** A store that is slow, and stops just after a write's last byte, is noticed after 25 s and not 15 s. A peer that swallows a part at once and then
says nothing for 15 s still counts as silent, on every try: nothing tells it from a dead one within the bound. A process builds an HTTP client for each
large write that it has under way at once.
