# A plain merge of files whose rows repeat is trained on again

**Found** by the test pass on the fixes of datasets. It was new at `2bf736ca`.

**How it showed.** Three files of common rows were joined beside themselves, and read again.

**Cause.** The evidence from order had been deleted.

**Fix.** [A sample has a run again](../evidence-of-copied-rows.md), for two more words.

**Test.** `test_a_plain_merge_is_recognized_though_all_its_rows_are_common`, in `tests/cluster/test_data_records.py`.
