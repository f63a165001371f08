"""Drops in a workspace whose only checkpoint cannot be loaded."""

import pytest
from troubles import error_of
from waiting import eventually

import stepwise as sw
from harness import folders


def test_the_drop_of_a_damaged_variable_spares_one_whose_part_is_only_away(tmp_path):
    settings = {"data": tmp_path / "data", "store": tmp_path / "store"}
    with sw.local(1, 1, **settings) as cluster, cluster.session("w") as session:
        g = sw.Graph()
        session.compile(updates=[g.variable(it, (256, 4)).add(5.0) for it in "ab"]).run()
        session.save()
    parts = {it: it.read_bytes() for it in folders.parts(settings["store"])}
    for part in parts:
        part.unlink()
    with sw.local(1, 1, **settings) as cluster, cluster.session("w") as session:
        with pytest.raises(sw.CheckpointError):
            session.read("a")
        session.drop("a")
        for part, contents in parts.items():
            part.write_bytes(contents)
        eventually(lambda: error_of(session.read, "b") is None)
        assert session.read("b").min() == 5
