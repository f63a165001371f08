# `SyncBatchNorm` was not synchronized

**How it showed.** Among replicas it normalized over each one's share.

**Cause.** With no process group it falls back to plain BatchNorm, so the exporter sees nothing special.

**Fix.** A call in training mode among several replicas is refused, with what to use instead.

**Test.** `test_sync_batch_norm_is_refused_only_where_replicas_would_need_it`, in `tests/with_torch/test_buffers_and_weights.py`.
