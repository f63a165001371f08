# Releasing checkpoints does not get a user back under `store_bytes`

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** Three named saves took a user past the limit. She released two, as the error says to, and the next save still raised `LimitExceeded`.

**Cause.** `Metadata::retire_checkpoints` keeps a released checkpoint among the five newest with no name. Only a save would retire it, and only the ends of loops give way to the limit.

**Fix.** A release by an owner who is past the limit retires that checkpoint at once, unless it has another reason to stay. No other checkpoint goes. `KeepEdit::Retire` is new in log version 12.

**Test.** `test_a_user_past_the_stores_limit_can_save_after_releasing_checkpoints` in `tests/cluster/test_access_and_store_limits.py`.
