"""Open bugs in which a call waits or fails for something that it does not need."""

from concurrent.futures import wait

import pytest
from known_issues import expect_fixed, known_issue
from troubles import FOR_EVER, adder, counting_step, error_of, frozen, in_background

import stepwise as sw
from stepwise._session.remote import _Pinned


@pytest.fixture
def cluster():
    with sw.local(3, 2, machines=5) as cluster:
        yield cluster


@known_issue("raising_copies_fails_another_sessions_long_step")
def test_a_long_step_outlasts_another_sessions_new_copies(cluster):
    other, long = cluster.session("w"), counting_step(cluster.session("w")).submit(FOR_EVER)
    for index in range(20):
        for copies in 1, 2:
            error_of(adder(other, f"v{index}", (8,), copies=copies).run)
        expect_fixed(wait([long], 2).not_done, repr(long.done() and long.exception()))


@known_issue("reshard_fails_a_read_of_another_variable")
def test_a_read_outlasts_the_reshard_of_another_variable(cluster, monkeypatch):
    other, fetch = cluster.session("w"), _Pinned._fetch
    other.read(sw.Graph().variable("big", (1_000_000, 32), init=7, shards=2), [0])
    step = adder(other, "small", (100,))

    def reshard_and_fetch(*arguments):
        monkeypatch.undo()
        step.run()
        other.reshard("small", 2)
        return fetch(*arguments)

    monkeypatch.setattr(_Pinned, "_fetch", reshard_and_fetch)
    read = in_background(cluster.session("w").read, "big")
    expect_fixed(not read.exception(), repr(read.exception()))
    assert _Pinned._fetch is fetch and (read.result() == 7).all()


@known_issue("sparse_update_of_a_16_bit_table_needs_its_first_shard")
def test_a_sparse_update_of_a_16_bit_table_needs_only_the_shards_of_its_ids(cluster):
    session, g = cluster.session(), sw.Graph()
    table = g.variable("table", (1000, 8), "bfloat16", shards=2)
    step = session.compile(updates=table.scatter_add(g.input("ids", (None,), "int64"), 1))
    for _ in range(3):
        step.run({"ids": [999]})
    [homes], nodes = [it.homes for it in session.variables() if it.name == "table"], cluster.nodes()
    first, last = (next(it.machine for it in nodes if it.name == home) for home in homes)
    assert first != last
    with frozen(it for it in nodes if it.machine == first):
        error = error_of(step.run, {"ids": [999]})
    expect_fixed(not error, repr(error))
