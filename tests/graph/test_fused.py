"""The fused layers against the same ones written in ordinary operations."""

import math

import numpy as np
import pytest

import stepwise as sw


def fused(x, scale, mask):
    y = sw.nn.layer_norm(x, scale, 0.5)
    return x + sw.nn.gelu(sw.nn.attention(y, y, y, mask, scale=0.3))


def plain(x, scale, mask):
    centred = x - x.mean(-1, keepdims=True)
    y = centred * sw.rsqrt(sw.square(centred).mean(-1, keepdims=True) + 1e-5) * scale + 0.5
    scores = sw.where(mask, (y * 0.3) @ y.mT, np.finfo(x.dtype).min)
    attended = sw.where(mask, sw.nn.softmax(scores), 0) @ y
    return x + 0.5 * (1 + sw.erf(attended / math.sqrt(2))) * attended


def gradients(block, shape, dtype, order):
    random, g = np.random.default_rng(1), sw.Graph()
    x = g.variable("x", shape, dtype, random.normal(size=shape).astype(dtype))
    scale = g.variable("scale", shape[-1], dtype, random.normal(size=shape[-1]).astype(dtype))
    found = [block(x, scale, random.random((shape[-2], shape[-2])) > 0.4)]
    for _ in range(order):
        found = sw.grad(sw.square(found[0]).sum(), [x, scale])
    with sw.serial() as session:
        return session.compile(list(found)).run().value


@pytest.mark.parametrize("shape", [(5, 3, 37, 20), (1100, 9), (2, 300, 70)])
def test_gradients_have_the_same_bits(shape):
    np.testing.assert_equal(*(gradients(it, shape, "float32", 1) for it in (fused, plain)))


def test_gradients_can_be_differentiated():
    for got, expected in zip(*(gradients(it, (2, 5, 4), "float64", 2) for it in (fused, plain)), strict=True):
        np.testing.assert_allclose(got, expected, rtol=1e-9)


def test_the_norm_of_a_whole_table_is_taken_on_its_shards():
    table = sw.Graph().variable("table", (40_000, 8), init=sw.init.normal(), shards=2)
    loss = sw.square(sw.nn.gelu(sw.nn.layer_norm(table))).sum()
    with sw.local(2, 1) as cluster, cluster.session("norm") as session:
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        assert " MB" not in str(step.explain()).partition("Transfers")[2]
        step.run()
