# A metric that is named after a variable keeps its counts in a warm start

**Found by** the last test pass on clients, as a lead.

**How it showed.** `StreamingAUC(g, "ctr/auc")` beside a variable `ctr` began with last night's counts.

**Cause.** Its variables were taken for that one's state, before they were known for a metric's.

**Fix.** A metric's variables follow no other.

**Test.** `test_a_metric_begins_afresh_though_it_is_named_after_a_variable` in `tests/cluster/test_table_records.py`.
