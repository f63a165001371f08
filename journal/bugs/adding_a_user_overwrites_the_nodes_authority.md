# Adding a user overwrote the nodes' authority

**How it showed.** `stepwise credentials secrets/node --user x` made a new authority over the nodes' `ca.pem`, and no user could
connect. `--new-authority` on that folder put an authority's key in it too.

**Cause.** Making an authority refused to overwrite `ca.key` and `node/key.pem`, but not `ca.pem`.

**Fix.** No authority is made in a folder that has a `cert.pem` or a `key.pem`, and no first one in a folder that has a `ca.pem`.

**Test.** `no_authority_is_made_in_the_folder_of_a_node_or_a_user`, in `crates/transport/tests/credentials.rs`.
