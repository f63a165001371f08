# Sealing TLS records ourselves

*This layer has been [removed](pruning.md): on real machines it was worth too little to audit.*

**Problem.** The main job moves 45 MB a step between agents. In a profile, `memmove` took 39 of the agents' 300
core-milliseconds, more than twice what the cipher took, and the allocator and rustls's own code about 20 more. On the way
in, rustls copies each byte into a buffer of that connection's, then into a vector for each record, and we copied it into
its tensor. With 50 connections, all of that memory is cold.

**Options.**

1. *rustls's unbuffered API.* Read, not built: in 0.23 it still copies each opened record into a vector.
2. *rustls for the handshake and the key schedule, and our own record layer,* through the interface that rustls offers
   for kernel TLS. One buffer for each thread serves all its links. A byte is copied into it once and sealed there, or
   opened there and copied out once.
3. *The same with aws-lc in place of ring.* Copying and sealing 16 kB records on a Xeon with AVX-512 ran at 9.6 to 10.0
   GB/s against 6.1 to 6.7, and from cold memory at 4.7 to 5.8 against 3.8 to 4.8. That would be under 2% of a step, for
   a second library of C that takes a minute and a half of processor time to build.

**Choice: 2.** `memmove` fell from 39 to 19, in the same units. With sums along the tree kept in registers, and leaner
routing and stitching, agents took 16 to 19% less processor time a step, in two runs side by side on the same cores.

**What we now answer for** is about 150 lines: the header, the nonce, the padding and the key update. The cipher is ring's,
and certificates, the handshake and every key are rustls's. The tests talk to an unmodified rustls, in both roles. A key
is changed after 65,536 records, a 256th of rustls's own limit, so that every long run goes through that code. Any other
message after the handshake, and any alert, ends the link. Connections to masters and clients are still wholly rustls's.
