"""Small saves that wait behind others on a store that straggles."""

import time
from concurrent.futures import as_completed

from troubles import adder, bucket_in

import stepwise as sw

FIRST_SAVE_SECONDS = 21.5
"""What the delays of one save add up to. If the machine's stalls were added, it could rightly fail at 25."""


def test_small_saves_queue_behind_others_whose_requests_straggle(tmp_path):
    def straggles(request):
        return request.writes_part or (request.command == "PUT" and "/manifests/" in request.path)

    def delay(request):
        seconds, left = 8.5 if straggles(request) else 0.4, began + FIRST_SAVE_SECONDS - time.monotonic()
        time.sleep(seconds if saves and saves[0].done() else max(0, min(seconds, left)))

    with bucket_in(tmp_path) as bucket, sw.local(3, 1, machines=4, store=bucket.url) as cluster:
        steps, saves = [adder(cluster.session("w")) for _ in range(3)], []
        steps[0].run()
        began, bucket.before = time.monotonic(), delay
        for step in steps * 4:
            step.submit()
            saves.append(step.session.start_save())
            time.sleep(0.2)
        for save in as_completed(saves):
            assert not save.exception(), repr(save.exception())
