"""Damage to a first value is remembered until a save has done without it."""

import numpy as np

import stepwise as sw


def test_a_save_mends_a_damaged_first_value_though_a_name_was_released_in_between(tmp_path):
    values = np.arange(160_000).reshape(-1, 8)
    with sw.local(2, 1, store=tmp_path) as cluster, cluster.session("w") as session:
        session.read(sw.Graph().variable("bias", ()))
        session.save(keep="last-week")
        session.read(sw.Graph().variable("t", values.shape, "int64", values, shards=2))
        part = min(tmp_path.glob("workspaces/*/initializers/*/*"))
        contents = part.read_bytes()
        part.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
        assert session.scrub()
        session.release("last-week")
        session.save()
    with sw.local(2, 1, store=tmp_path) as cluster:
        assert np.array_equal(cluster.session("w").read("t"), values)
