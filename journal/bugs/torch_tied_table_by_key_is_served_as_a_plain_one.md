# `load_weights(module, model.state_dict(session))` drops the keys of a tied table, and serves it as a plain one

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** The server took keys for rows.

**Cause.** The keys were looked for under the first tied name alone.

**Fix.** They are looked for under each.

**Test.** `test_a_tied_tables_keys_may_be_under_any_of_its_names` in `tests/torch_programs/test_programs.py`, and `tests/with_torch/test_generated_servers.py`.
