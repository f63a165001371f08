# A parcel goes to any user who names it

**Found** by reading the project's own records (K28 and K67). No public call shows or takes a parcel's id.

**Cause.** An agent knew a parcel only by its random id.

**Fix.** The leader tells the agent whose each parcel is, with `Command::Consign`, and the agent compares that with the caller's certificate. A client that comes first waits for it. A leader of protocol 12 consigns nothing, and its welcome says so. It costs one small command for each parcel under TLS.

Masking the id with a key for each user would need no command. But the leader would have had to translate every id that a client names.

**Test.** `a_parcel_is_only_for_the_user_to_whom_it_is_consigned` in `crates/node/src/depot_server.rs`.
