# Releasing checkpoints does not get a user back under `store_bytes`

**Still open.** (other) A user who is past `store_bytes` frees nothing by releasing a checkpoint, unless five newer ones have no name, so saves stay refused. An operator must raise the limit.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** Three named saves took a user past the limit. She released two, as the error says to, and the next save still raised `LimitExceeded`.

**Likely cause.** `Metadata::retire_checkpoints` keeps a released checkpoint among the five newest with no name. Only a save would retire it, and only the ends of loops give way to the limit. No fix has been tried.

**Test.** `test_a_user_past_the_stores_limit_can_save_after_releasing_checkpoints` in `tests/open_bugs/test_operators_tools.py`.
