"""What a warm start with "append" makes of a variable's own array."""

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


@pytest.mark.parametrize(("shape", "padding"), [((9, 2), 8), ((5, 3), 0)])
def test_its_padding_row_stays_zero(shape, padding):
    before, own = np.ones((5, 2)), np.random.default_rng(0).normal(size=shape)
    before[0] = own[padding] = 0
    after = appended(before, own)
    assert not after[padding].any() and np.delete(after, [0, padding], axis=0).all()


def test_so_does_that_of_its_state():
    def declare(length, init=0):
        (g := sw.Graph()).variable("w", length, init=init)
        return g.variable("w/ema", length, init=np.full(length, float(length)), trainable=False)

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        monday.read(declare(2)), monday.save()
        assert tuesday.read(declare(3, sw.init.from_checkpoint("monday", rest=0))).tolist() == [2, 2, 3]
