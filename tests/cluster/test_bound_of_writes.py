"""A large write is an upload and then a step, and the bound of 30 s is on the two together."""

import signal
import time

import numpy as np
import pytest
from signals import send_to_group

import stepwise as sw
from harness.cluster import running
from stepwise._session.uploads import PATIENCE_SECONDS, Upload, _Silence

SHAPE = (64 * 1024, 256)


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
    assert waited <= 30, f"the error came {waited:.0f} s after the shard's machine froze"


def test_an_agent_that_thaws_before_its_pieces_time_out_is_charged_too(tmp_path, monkeypatch):
    find_routes, charged = Upload._routes, []

    def freeze_the_machine(*arguments):
        routes = find_routes(*arguments)
        send_to_group(cluster.machines[0].process.pid, signal.SIGSTOP)
        return routes

    def thaw_the_machine(silence):
        charged.append(silence.seconds())
        monkeypatch.undo()
        send_to_group(cluster.machines[0].process.pid, signal.SIGCONT)

    with running(tmp_path, [(1, 0)]) as cluster, cluster.session("write") as session:
        session.compile(updates=sw.Graph().variable("table", SHAPE).add(1)).run()
        monkeypatch.setattr(Upload, "_routes", freeze_the_machine)
        monkeypatch.setattr(_Silence, "charge", thaw_the_machine)
        session.write("table", np.ones(SHAPE, "float32"))
    assert charged and charged[0] < PATIENCE_SECONDS
