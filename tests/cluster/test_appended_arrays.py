"""What a warm start with "append" makes of a variable's own array."""

import contextlib

import numpy as np
import pytest

import stepwise as sw


def appended(before, own, trainable=True):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        monday.write(sw.Graph().variable("v", before.shape), before)
        monday.save()
        g = sw.Graph(init=sw.init.warm("monday", moved={"v": "append"}))
        return tuesday.read(g.variable("v", own.shape, init=own, trainable=trainable))


def test_one_that_is_not_trainable_gives_the_rest_too():
    assert appended(np.full(3, 2.0), np.ones(5), trainable=False).tolist() == [2, 2, 2, 1, 1]


@pytest.mark.parametrize(
    "own", [np.array([0, -np.inf]), np.array([0.0, 1]), np.array([1, np.nan]), np.zeros(0)]
)
def test_unless_its_elements_differ_and_then_it_must_keep_its_shape(own):
    assert (appended(np.ones(own.shape), own, trainable=False) == 1).all()
    with pytest.raises(sw.GraphError, match="'v'"):
        appended(np.ones(1), np.append(own, [2, 3]), trainable=False)


@pytest.mark.parametrize(("shape", "padding"), [((9, 2), 8), ((5, 3), 0)])
def test_its_padding_row_stays_zero(shape, padding):
    before, own = np.ones((5, 2)), np.random.default_rng(0).normal(size=shape)
    before[0] = own[padding] = 0
    after = appended(before, own)
    assert not after[padding].any() and np.delete(after, [0, padding], axis=0).all()


@pytest.mark.parametrize(
    ("own", "expected"), [([3.0, 3.0, 3.0], [2, 2, 3]), ([7, 7, 7], [2, 2, 7]), ([7, 8], [2, 2])]
)
@pytest.mark.parametrize("is_serial", [False, True])
def test_so_does_that_of_its_state(own, expected, is_serial):
    def declare(values, init=0):
        (g := sw.Graph()).variable("w", len(values), init=init)
        return g.variable("w/state", len(values), np.array(own).dtype, np.array(values), trainable=False)

    with contextlib.ExitStack() as stack:
        opener = sw.serial if is_serial else stack.enter_context(sw.local(1, 1)).session
        monday, tuesday = (stack.enter_context(opener(it)) for it in ("monday", "tuesday"))
        monday.read(declare([2, 2])), monday.save()
        assert tuesday.read(declare(own, sw.init.from_checkpoint("monday", rest=0))).tolist() == expected


@pytest.mark.parametrize("rest", [0, sw.init.columns([1, 0])])
def test_but_varied_integers_give_no_new_elements(rest):
    def declare(values, init=0):
        (g := sw.Graph()).variable("w", len(values), init=init)
        return g.variable("w/slot", len(values), "int64", np.array(values), trainable=False)

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        monday.read(declare([1, 2])), monday.save()
        init = sw.init.from_checkpoint("monday", rest=rest)
        with pytest.raises(sw.GraphError, match="w/slot"):
            tuesday.read(declare([7, 8, 9], init))
        assert tuesday.read(declare([7, 8], init)).tolist() == ([2, 1] if rest else [1, 2])
