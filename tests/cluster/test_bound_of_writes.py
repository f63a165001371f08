"""A large write is an upload and then a step, and the bound of 30 s is on the two together."""

import signal
import time

import numpy as np
import pytest
from known_issues import expect_fixed, known_issue
from signals import send_to_group

import stepwise as sw
from harness.cluster import running
from stepwise._session.uploads import Upload

SHAPE = (64 * 1024, 256)


@known_issue("large_write_outlasts_the_bound")
def test_the_time_that_an_upload_was_stalled_counts_against_its_step(tmp_path, monkeypatch):
    """The shard's machine freezes as the upload begins, and the masters as it ends."""
    find_routes, upload, frozen_at = Upload._routes, Upload.send, []

    def freeze_the_machine(*arguments):
        routes = find_routes(*arguments)
        send_to_group(cluster.machines[0].process.pid, signal.SIGSTOP)
        frozen_at.append(time.monotonic())
        return routes

    def freeze_the_masters(*arguments):
        parts = upload(*arguments)
        for master in cluster.masters:
            send_to_group(master.process.pid, signal.SIGSTOP)
        return parts

    with running(tmp_path, [(1, 0), (1, 0)]) as cluster:
        session = cluster.session("write")
        session.compile(updates=sw.Graph().variable("table", SHAPE).add(1)).run()
        session.move("table", to="machine-0-parameter-0")
        monkeypatch.setattr(Upload, "_routes", freeze_the_machine)
        monkeypatch.setattr(Upload, "send", freeze_the_masters)
        with pytest.raises((sw.Unavailable, sw.OutcomeUnknown)):
            session.write("table", np.ones(SHAPE, "float32"))
        waited = time.monotonic() - frozen_at[0]
        session.close(wait=False)
    expect_fixed(waited <= 30, f"the error came {waited:.0f} s after the shard's machine froze")
