# A server looks a plain table up by the keys of an old table that is now tied to it

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** A table by key was replaced by a tie to a plain one. The export still had its keys, and every served score was wrong.

**Cause.** `load_weights` took the rows from the first tied name that had any, and the keys from the first that had those.

**Fix.** Keys under another name count only if any rows under that name are the same.

**Test.** `tests/torch_programs/test_padding_keys.py`.
