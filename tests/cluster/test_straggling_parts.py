"""A small save whose part the store is late with."""

import contextlib
import threading

from waiting import eventually

import stepwise as sw
from harness.cluster import running
from harness.seaweed import Seaweed
from harness.slow_relay import SlowRelay


def test_an_idle_task_writes_the_part_again_and_no_save_waits_for_the_first_copy(tmp_path):
    with contextlib.ExitStack() as stack:
        server, landing = Seaweed(tmp_path / "s3"), threading.Event()
        stack.callback(server.stop)
        server.start()
        relay = stack.enter_context(contextlib.closing(SlowRelay(server.ports["s3.port"], seed=0)))
        stack.callback(landing.set)
        store = server.url("store").replace(f":{relay.target}", f":{relay.port}")
        cluster = stack.enter_context(running(tmp_path / "cluster", [(1, 1)], store=store))
        ahead, behind = (stack.enter_context(cluster.session("saves", run)) for run in ("ahead", "behind"))
        step = ahead.compile(updates=sw.Graph().variable("total", (), "int64").add(1))
        number = step.run().step

        relay.holds_parts_until = landing
        saves = [ahead.start_save(), behind.start_save()]
        eventually(lambda: cluster.probes()["PartWrittenAgain"])
        relay.holds_parts_until = None
        assert [save.result().step for save in saves] == [number, number]

        step.run()
        ahead.restore(saves[1].result())
        assert ahead.read("total") == 1
