"""Small saves that wait behind others on a store that straggles."""

import time
from concurrent.futures import as_completed

from troubles import adder, bucket_in

import stepwise as sw


def test_small_saves_queue_behind_others_whose_requests_straggle(tmp_path):
    def straggles(request):
        return request.writes_part or (request.command == "PUT" and "/manifests/" in request.path)

    with bucket_in(tmp_path) as bucket, sw.local(3, 1, machines=4, store=bucket.url) as cluster:
        steps, saves = [adder(cluster.session("w")) for _ in range(3)], []
        steps[0].run()
        bucket.before = lambda it: time.sleep(8.5 if straggles(it) else 0.4)
        for step in steps * 4:
            step.submit()
            saves.append(step.session.start_save())
            time.sleep(0.2)
        for save in as_completed(saves):
            assert not save.exception(), repr(save.exception())
