# A hung credentials folder hung clients and masters

**How it showed.** While the file system under the credentials hung, the next connection froze every master, and a client's step
got neither a result nor an error.

**Cause.** Every handshake looked at the files on the thread that made it: a master's only thread, an agent's loop, or the thread
that keeps a client's clock.

**Fix.** The files are looked at on another thread, at most one at a time. A handshake waits for that look without blocking its
thread, for up to a second, and not at all once a look has taken longer. It then uses the last good keys. Handshakes between
agents cannot wait, so nodes also look once a second. The first reading of the files gives up after 20 s.

**Test.** `handshakes_go_on_with_the_last_good_keys_while_the_folder_hangs`, in `crates/transport/tests/credentials.rs`.

**Cost.** A handshake starts a short-lived thread, unless one is running. Links between agents may use the old files for up to a
second after a change.
