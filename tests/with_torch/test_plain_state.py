"""A module whose results depend on state in plain Python is refused. Logs and caches go on working."""

import collections
import functools
import itertools
import random
import threading
import types

import numpy as np
import pytest
import torch
from test_idioms import EXAMPLE, Around, assert_refused, assert_trains_as_in_pytorch
from torch import nn

import stepwise as sw

CALLS = 0


class Schedule:
    __slots__ = ("calls",)

    def __init__(self):
        self.calls = 0

    def scale(self, h):
        return count_globally(None, h)


def keeping(make, middle):
    """A module whose `middle` is given what `make` gives, as well as the hidden layer."""
    return Around(lambda self, h: middle(self.kept, h), lambda self: setattr(self, "kept", make()))


def count_item(kept, h, key=0):
    kept[key] += 1
    return h * float(kept[key])


def count_attribute(kept, h):
    kept.calls += 1
    return h * kept.calls


def count_globally(_, h):
    global CALLS
    CALLS += 1
    return h * CALLS


def counting_closure():
    calls = 0

    def count():
        nonlocal calls
        calls += 1
        return calls

    return count


def warm_up(kept, h):
    kept[0] += 1
    return h if kept[0] < 5000 else h.relu()


def now_and_then(kept, h):
    kept[0] += 1
    return h if kept[0] % 100 else h.relu()


def average(kept, h):
    kept[0] = 0.9 * kept[0] + h.detach().mean(0)
    return h - kept[0]


def remember(kept, h):
    kept.append(h.detach().mean(0))
    return h - kept[0]


def once_full(kept, h):
    kept.append(h.detach().mean(0))
    return h if len(kept) < 50 else h - kept[0]


def warm_up_by_a_tensor(kept, h):
    kept[0] = kept[0] + 1
    return torch.where(kept[0] < 50, h, h.relu())


def delay(kept, h):
    oldest, kept[0], kept[1] = kept[0], kept[1], h.detach().mean(0)
    return h + oldest


def draw_once(kept, h):
    if not kept:
        kept.append(torch.randn(4))
    return h + kept[0]


def write_in_place(kept, h):
    return h + kept[0].add_(1)


STATEFUL = {
    "list": (lambda: [0], count_item),
    "dict": (lambda: {0: 0}, count_item),
    "counter": (collections.Counter, count_item),
    "array": (lambda: np.zeros(1), count_item),
    "set": (set, lambda kept, h: (kept.add(len(kept)), h * len(kept))[1]),
    "nested": (
        lambda: ({"a": [types.SimpleNamespace(calls=0)]},),
        lambda it, h: count_attribute(it[0]["a"][0], h),
    ),
    "locked": (lambda: types.SimpleNamespace(calls=0, lock=threading.Lock()), count_attribute),
    "method": (Schedule, lambda it, h: it.scale(h)),
    "slots": (Schedule, count_attribute),
    "class": (lambda: type("Shared", (), {"calls": 0})(), lambda it, h: count_attribute(type(it), h)),
    "global": (list, count_globally),
    "closure": (counting_closure, lambda count, h: h * count()),
    "iterator": (lambda: itertools.count(1), lambda it, h: h * next(it)),
    "generator": (lambda: np.random.default_rng(0), lambda it, h: h * it.random()),
    "random": (list, lambda _, h: h if random.random() < 0.9 else h.relu()),
    "numpy's random": (list, lambda _, h: h * np.random.beta(1, 1)),
    "warm-up": (lambda: [0], warm_up),
    "warm-up by NumPy": (lambda: [np.int64(0)], warm_up),
    "warm-up by a tensor": (lambda: [torch.zeros(())], warm_up_by_a_tensor),
    "full memory": (list, once_full),
    "delay": (lambda: [0, 0], delay),
    "period": (lambda: [0], now_and_then),
    "tensor": (lambda: [torch.zeros(4)], average),
    "memory": (lambda: collections.deque(maxlen=3), remember),
    "noise": (list, draw_once),
    "in place": (lambda: [torch.zeros(4)], write_in_place),
}


@pytest.mark.parametrize("name", STATEFUL)
def test_state_that_changes_a_result_is_refused(name):
    assert_refused(keeping(*STATEFUL[name]), "later calls differ|use torch.rand|register it as buffer")


@pytest.mark.parametrize("name", ["list", "dict", "array", "set", "nested", "memory", "in place"])
def test_such_state_is_left_as_it_was(name):
    module = keeping(*STATEFUL[name])
    before = repr(module.kept)
    assert_refused(module, "buffer")
    assert repr(module.kept) == before


def test_a_copy_of_a_weights_first_value_is_refused():
    def anchor(self, h):
        if not hasattr(self, "anchor"):
            self.anchor = self.gate.detach().clone()
        return h + self.gate - self.anchor

    assert_refused(Around(anchor), r"changes \['anchor'\]")


def test_a_count_that_changes_no_result_gets_a_warning():
    def log(kept, h):
        kept["calls"] += 1
        kept["means"].append(h.detach().mean())
        return h

    with pytest.warns(UserWarning, match=r"kept\['calls'\].*kept\['means'\]"):
        assert_trains_as_in_pytorch(lambda: keeping(lambda: {"calls": 0, "means": []}, log))


def cache_a_table(self, h):
    if not hasattr(self, "tables"):
        self.tables = {"cos": (torch.arange(4) * self.previous).cos(), "ones": torch.ones_like(h)[:1]}
    return h * self.tables["cos"] * self.tables["ones"]


@functools.lru_cache
def cosines(count):
    return torch.arange(count).cos()


def memoize_a_table(self, h):
    self.last = h
    return h * cosines(h.size(1))


def keep_a_record(self, h):
    self.state = 0.5 * self.state + h.detach().mean(0)
    self.previous.add_(1)
    self.last = (h, h[h > 0].sum(), h.size(0))
    return h + self.state + self.previous / 9 + self.last[1] / h.size(0) / 9


def grow_a_buffer(self, h):
    if getattr(self, "length", 0) < h.size(1):
        self.length = h.size(1)
        self.register_buffer("table", torch.arange(self.length).cos(), persistent=False)
    return h * self.table


@pytest.mark.filterwarnings("error:torch.load")
@pytest.mark.parametrize("middle", [cache_a_table, memoize_a_table, keep_a_record, grow_a_buffer])
def test_a_cache_or_a_record_trains_as_in_pytorch(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle))


@pytest.mark.filterwarnings("error:torch.load")
@pytest.mark.parametrize("normalize", [nn.utils.weight_norm, nn.utils.spectral_norm])
def test_a_weight_may_be_computed_by_a_hook(normalize):
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: h, lambda self: normalize(self.above)))


def test_a_record_beside_dropout_and_running_statistics_is_accepted():
    def middle(self, h):
        self.scores = self.layers(h)
        return self.scores

    layers = nn.Sequential(nn.BatchNorm1d(4), nn.Dropout())
    sw.torch.load(Around(middle, lambda self: self.add_module("layers", layers)), EXAMPLE, sw.Graph())


def test_what_another_thread_does_meanwhile_is_not_undone():
    loader = types.SimpleNamespace(lock=threading.Lock(), batches=[])
    threads = itertools.count()

    def middle(self, h):
        thread = threading.Thread(target=loader.batches.append, args=[next(threads)])
        thread.start()
        thread.join()
        return h

    with pytest.warns(UserWarning, match="batches"):
        sw.torch.load(Around(middle), EXAMPLE, sw.Graph())
    assert loader.batches == list(range(next(threads)))
