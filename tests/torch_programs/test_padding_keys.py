"""A key that has become a table's padding since it got a row is hidden from servers too."""

import pytest

import stepwise as sw
from stepwise.torch._keyed import refuse_held_padding


def train(session, padding, check=False):
    table = sw.nn.KeyedEmbedding(sw.Graph(), "t", 64, 2, padding=padding)
    if check:
        table.graph._compile_checks.append(lambda *args: refuse_held_padding(table, *args))
    session.compile(updates=sw.optim.SGD().minimize(table([0, 5]).sum())).run()


def test_it_has_no_slot():
    with sw.serial() as session:
        train(session, None), train(session, 0)
        assert (sw.nn.key_slots(session.read("t/keys"), [0, 5], padding=0) >= 0).tolist() == [False, True]


def test_or_is_refused_where_a_server_could_not_know():
    with sw.serial() as session:
        train(session, 5, check=True), train(session, 5, check=True)
        with pytest.raises(sw.GraphError, match="same padding_idx"):
            train(session, 0, check=True)
