"""Padding stays hidden, and a server finds the rows that training did."""

import numpy as np
import pytest

import stepwise as sw
from stepwise.torch._keyed import refuse_held_padding
from stepwise.torch._padding import keeping_padding
from stepwise.torch._served import entries_for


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


@pytest.mark.parametrize(("padding", "expected"), [(3, 3), (0, None), (None, None)])
def test_an_appended_padding_row_stays_zero_beside_another_such_row(padding, expected):
    own = np.array([[1.0], [0], [2], [0]])
    first = sw.init.warm("monday", moved={"t": "append"})("t", own)
    assert keeping_padding(first, own, [padding]).rest.zero_row == expected


@pytest.mark.parametrize(("other", "is_keyed"), [([1, np.nan], True), ([2, 2], False), ([1], False)])
def test_keys_under_a_tied_name_must_be_for_the_same_rows(other, is_keyed):
    weights = {"a": np.array([1, np.nan]), "b": np.array(other), "b/keys": np.arange(2)}
    assert (entries_for(["a", "b"], weights)[1] is not None) == is_keyed
