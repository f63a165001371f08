"""Open bugs in which a call waits or fails for something that it does not need."""

import pytest
from known_issues import expect_fixed, known_issue
from troubles import error_of, frozen

import stepwise as sw


@pytest.fixture
def cluster():
    with sw.local(3, 2, machines=5) as cluster:
        yield cluster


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
