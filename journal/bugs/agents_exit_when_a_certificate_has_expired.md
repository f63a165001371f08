# Agents exited when the nodes' certificate had expired

**How it showed.** The certificate ran out during a job. At the leader's next pause every agent dialled again, was refused, and
exited with its shards.

**Cause.** An agent gave up on a master at any handshake error that only a person can cure, and exited once it had given up on
all.

**Fix.** An agent that has ever joined logs the refusal and keeps trying, whether it is for a certificate or a protocol version.
One that has never joined holds nothing, and still exits with the reason.

**Test.** `test_agents_keep_their_shards_while_the_certificate_has_expired`, in `tests/cluster/test_credentials.py`.
