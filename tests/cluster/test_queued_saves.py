"""Saves that wait behind others on a slow store."""

import time

from troubles import adder, bucket_in, error_of

import stepwise as sw


def test_overlapping_saves_succeed_on_a_store_that_answers_slowly(tmp_path):
    with bucket_in(tmp_path) as bucket, sw.local(1, 1, store=bucket.url) as cluster:
        trainer, *savers = (cluster.session("w") for _ in range(7))
        step, saves = adder(trainer, "w", (100_000, 8), shards=2), []
        step.run()
        trainer.save()
        step.run()
        bucket.before = lambda _: time.sleep(1.5)
        for saver in savers:
            error_of(step.run)
            saves.append(saver.start_save())
            time.sleep(5)
        for save in saves:
            assert not save.exception(), repr(save.exception())
