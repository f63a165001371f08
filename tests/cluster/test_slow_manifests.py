"""Saves that follow each other while the store is slow to take a manifest."""

import contextlib
import threading

from waiting import eventually

import stepwise as sw
from harness.seaweed import Seaweed
from harness.slow_relay import SlowRelay


def test_a_save_returns_a_checkpoint_that_is_still_kept(tmp_path):
    with contextlib.ExitStack() as stack:
        server = Seaweed(tmp_path / "s3")
        stack.callback(server.stop)
        server.start()
        relay = stack.enter_context(contextlib.closing(SlowRelay(server.ports["s3.port"], seed=0)))
        takes_manifests, parts = threading.Event(), set()

        class Handler(relay.RequestHandlerClass):
            def do_PUT(self):
                if "/manifests/" in self.path:
                    takes_manifests.wait()
                self.relay()
                if "/parts/" in self.path:
                    parts.add(self.path)

        relay.RequestHandlerClass = Handler
        takes_manifests.set()
        store = server.url("store").replace(f":{relay.target}", f":{relay.port}")
        session = stack.enter_context(sw.local(1, 1, store=store)).session("w")
        step = session.compile(updates=sw.Graph().variable("v", (4,), shards=1).add(1))
        step.run()
        takes_manifests.clear()
        stack.callback(takes_manifests.set)
        saves = []
        for _ in range(10):
            # The step leaves work unsaved, so that none has to wait for a manifest.
            saves.append(session.start_save())
            step.run()
            eventually(lambda: len(parts) >= len(saves))
        takes_manifests.set()
        first, *_ = [save.result() for save in saves]
        kept = [it.id for it in session.checkpoints()]
        assert first.id in kept
