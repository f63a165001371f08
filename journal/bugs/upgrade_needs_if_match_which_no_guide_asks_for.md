# The upgrade from 0.2 needs a header that nothing names

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** On a server with no `If-Match`, every session got `Unavailable` with no way out.

**Cause.** Shutting 0.2 out replaces `identity` on that condition.

**Fix.** The error names the header and the line to write by hand, and the guide asks for it. A write with no condition is not used instead, since it could [land after a put-back](slow_write_undoes_a_finished_put_back.md).

**Test.** `test_a_server_without_conditional_replacement_is_told_of_with_the_way_out`, in `tests/cluster/test_store_evidence.py`.

**Cost.** One step by hand on such a server.
