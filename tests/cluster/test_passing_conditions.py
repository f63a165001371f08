"""Changes of a variable's shards wait out what passes, and fail no call that has nothing to do with them."""

from concurrent.futures import wait

import pytest
from troubles import FOR_EVER, adder, counting_step, error_of, in_background

import stepwise as sw
from stepwise._session.remote import _Pinned


@pytest.fixture
def cluster():
    with sw.local(3, 2, machines=5) as cluster:
        yield cluster


def test_a_long_step_outlasts_another_sessions_new_copies(cluster):
    other, long = cluster.session("w"), counting_step(cluster.session("w")).submit(FOR_EVER)
    for index in range(20):
        for copies in 1, 2:
            error_of(adder(other, f"v{index}", (8,), copies=copies).run)
        assert wait([long], 2).not_done, repr(long.done() and long.exception())


def test_a_read_outlasts_the_reshard_of_another_variable(cluster, monkeypatch):
    other, fetch, pins = cluster.session("w"), _Pinned._fetch, []
    other.read(sw.Graph().variable("big", (1_000_000, 32), init=7, shards=2), [0])
    step = adder(other, "small", (100,))

    def reshard_and_fetch(pinned, *arguments):
        if not pins:
            pins.append(pinned)
            step.run()
            other.reshard("small", 2)
        assert pinned is pins[0], "the read began again"
        return fetch(pinned, *arguments)

    monkeypatch.setattr(_Pinned, "_fetch", reshard_and_fetch)
    read = in_background(cluster.session("w").read, "big")
    assert not read.exception(), repr(read.exception())
    assert pins and (read.result() == 7).all()
