# One failed read skipped a renewal for good

**How it showed.** A master had no file descriptor to spare at its first handshake after a renewal. It kept its old certificate
until that expired.

**Cause.** The keyring recorded the files' stamp before it had read them.

**Fix.** It records the stamp only after a read that succeeded. A second stamp keeps the warning to one for each change.

**Test.** `files_that_could_not_be_read_are_read_again_though_they_have_not_changed`, in `crates/transport/tests/credentials.rs`.
