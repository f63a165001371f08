"""A module whose results depend on state in plain Python is refused. Records and caches go on working."""

import collections
import contextlib
import ctypes
import dataclasses
import datetime
import functools
import io
import itertools
import queue
import random
import threading
import time
import types
from unittest import mock

import numpy as np
import pytest
import torch
from idioms import EXAMPLE, Around, assert_refused, assert_trains_as_in_pytorch, run
from torch import nn

import stepwise as sw
from stepwise.torch._capture.attributes import Attributes

CALLS = 0


class Schedule:
    __slots__ = ("calls",)

    def __init__(self):
        self.calls = 0

    def scale(self, h):
        return count_globally(None, h)


@dataclasses.dataclass
class Record:
    calls: int = 0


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


def warm_up_by_attribute(kept, h):
    kept.calls = getattr(kept, "calls", 0) + 1
    return h * (kept.calls < 50)


def warm_up_from_nothing(kept, h):
    kept[0] = kept[0] + 1 if torch.is_tensor(kept[0]) else torch.zeros(())
    return h * (kept[0] < 50)


def delay(kept, h):
    oldest, kept[0], kept[1] = kept[0], kept[1], h.detach().mean(0)
    return h + oldest


def draw_once(kept, h):
    if not kept:
        kept.append(torch.randn(4))
    return h + kept[0]


def write_in_place(kept, h):
    return h + kept[0].add_(1)


def for_a_while(kept, h):
    kept[0] += 1
    return h.relu() if 50 < kept[0] < 90 else h


def in_phases(kept, h):
    kept[0] += 1
    return h if kept[0] % 200 < 100 else h.relu()


def by_value_once_warm(kept, h):
    kept[0] += 1
    return h.relu() if kept[0] > 50 and h.mean() > 0 else h


@functools.lru_cache
def projection(width):
    return torch.randn(width, width)


STATEFUL = {
    "list": (lambda: [0], count_item),
    "among many lists": (lambda: {n: [0] for n in range(999)}, lambda it, h: warm_up(it[7], h)),
    "among many dicts": (lambda: [([], {0: 0}) for _ in range(999)], lambda it, h: warm_up(it[7][1], h)),
    "among many arrays": (lambda: tuple(np.zeros((999, 1))), lambda it, h: count_item(it[7], h)),
    "among many objects": (lambda: [Record() for _ in range(999)], lambda it, h: count_attribute(it[7], h)),
    "among other things": (lambda: [*range(999), [Schedule()]], lambda it, h: count_attribute(it[-1][0], h)),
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
    "window": (lambda: [0], for_a_while),
    "phases": (lambda: [0], in_phases),
    "branch after a warm-up": (lambda: [0], by_value_once_warm),
    "memoized noise": (list, lambda _, h: h @ projection(4)),
    "fresh generator": (list, lambda _, h: h * np.random.default_rng().random()),
    "rare draw": (list, lambda _, h: h.relu() if random.random() < 1e-9 else h),
    "rare draw of a fresh generator": (
        list,
        lambda _, h: -h if np.random.default_rng().random() < 1e-9 else h,
    ),
    "rare draw of Python's": (list, lambda _, h: -h if random.Random().random() < 1e-9 else h),
    "rare draw of its own": (random.Random, lambda it, h: -h if it.random() < 1e-9 else h),
    "warm-up by an iterator": (itertools.count, lambda it, h: h if next(it) < 5000 else -h),
    "warm-up under a lock": (
        lambda: types.SimpleNamespace(n=[0], lock=threading.Lock()),
        lambda it, h: warm_up(it.n, h),
    ),
    "warm-up by the clock": (time.time, lambda start, h: h if time.time() < start + 3600 else -h),
    "warm-up by the date": (list, lambda _, h: h if datetime.datetime.now().year < 3000 else -h),
    "warm-up by a tensor that it makes": (lambda: [None], warm_up_from_nothing),
    "warm-up in a large array": (lambda: np.zeros(3 << 20), warm_up),
    "warm-up in an array of objects": (lambda: np.zeros(1, object), warm_up),
    "warm-up in a masked array": (lambda: np.ma.zeros(1), warm_up),
    "warm-up in native memory": (lambda: (ctypes.c_int * 1)(), warm_up),
    "warm-up in a thread's own state": (threading.local, warm_up_by_attribute),
    "a queue": (queue.Queue, lambda it, h: h if it.empty() else -h),
    "a file": (lambda: io.StringIO("aab"), lambda it, h: -h if it.read(1) == "b" else h),
    "in place": (lambda: [torch.zeros(4)], write_in_place),
}


@pytest.mark.parametrize("name", STATEFUL)
def test_state_that_changes_a_result_is_refused(name):
    assert_refused(
        keeping(*STATEFUL[name]), "keep .* in a buffer|use torch.rand|register it as buffer|no step would"
    )


@pytest.mark.parametrize(
    "name",
    [
        "list",
        "dict",
        "array",
        "set",
        "nested",
        "memory",
        "in place",
        *(it for it in STATEFUL if "many" in it),
    ],
)
def test_such_state_is_left_as_it_was(name):
    module = keeping(*STATEFUL[name])
    before = repr(module.kept)
    assert_refused(module, "buffer")
    assert repr(module.kept) == before


@pytest.mark.parametrize("entry", [lambda n: [n], lambda n: {"ids": {n}}, np.int64, np.zeros, Record])
def test_the_entries_of_a_long_container_are_not_visited_one_by_one(entry):
    module = keeping(lambda: {n: entry(n % 3) for n in range(5000)}, lambda _, h: h)
    with mock.patch.object(Attributes, "_visit", autospec=True, side_effect=Attributes._visit) as visit:
        Attributes(module)
    assert visit.call_count < 1000


def test_a_copy_of_a_weights_first_value_is_refused():
    def anchor(self, h):
        if not hasattr(self, "anchor"):
            self.anchor = self.gate.detach().clone()
        return h + self.gate - self.anchor

    assert_refused(Around(anchor), r"changes \['anchor'\]")


def divide_by_the_longest(kept, h):
    kept[0] = max(kept[0], h.size(0))
    return h / kept[0]


def divide_by_the_first(kept, h):
    kept[0] = kept[0] or h.size(0)
    return h / kept[0]


def warm_up_by_rows(kept, h):
    kept[0] += h.size(0)
    return h if kept[0] < 5000 else h.relu()


@pytest.mark.parametrize("middle", [divide_by_the_longest, divide_by_the_first, warm_up_by_rows])
def test_so_is_state_that_follows_from_a_varying_length(middle):
    g = sw.Graph()
    with pytest.raises(sw.torch.UnsupportedModel, match=r"its later calls (may )?differ"):
        sw.torch.load(keeping(lambda: [0], middle), EXAMPLE, g)(g.input("x", (None, 4)))


def normalize_by_hand(self, h):
    if not self.training:
        return h - self.kept
    self.kept = 0.9 * self.kept + 0.1 * h.detach().mean(0)
    return h - h.mean(0)


def calibrate_once_warm(self, h):
    self.kept += self.training
    return h if self.training or self.kept < 50 else h.relu()


def cache_while_evaluating(self, h):
    if self.training:
        self.kept = None
        return h * self.gate.sin()
    if self.kept is None:
        self.kept = self.gate.sin()
    return h * self.kept


@pytest.mark.parametrize(
    ("middle", "first"),
    [(normalize_by_hand, torch.zeros(4)), (calibrate_once_warm, 0), (cache_while_evaluating, torch.ones(4))],
)
def test_state_that_training_changes_and_only_evaluation_reads_is_refused(middle, first):
    module = Around(middle, lambda self: setattr(self, "kept", first))
    assert_refused(module, r"changes \['kept'\]")
    assert module.kept is first and all(part.training for part in module.modules())
    sw.torch.load(module.eval(), EXAMPLE, sw.Graph())


def test_an_empty_cache_for_evaluation_is_accepted():
    assert_trains_as_in_pytorch(
        lambda: Around(cache_while_evaluating, lambda self: setattr(self, "kept", None))
    )


def test_a_seed_that_the_forward_pass_sets_is_refused_if_anything_is_drawn():
    def seeded(draw):
        return Around(lambda _, h: (torch.manual_seed(7), h + draw(4))[1])

    drawing, harmless = seeded(torch.randn), seeded(torch.ones)
    assert_refused(drawing, "calls torch.manual_seed")
    sw.torch.load(harmless, EXAMPLE, sw.Graph())
    assert torch.initial_seed() == 0


def test_so_is_a_generator_that_it_seeds_or_puts_back():
    def forked(_, h):
        with torch.random.fork_rng(devices=[]):
            return h + torch.randn(4)

    assert_refused(Around(forked), "sets a generator's state")
    assert_refused(
        Around(lambda _, h: h + torch.randn(4, generator=torch.Generator().manual_seed(7))), "generator"
    )


def test_a_generator_of_numpys_with_a_fixed_seed_gives_a_constant():
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: h * np.random.default_rng(7).random()))


def test_so_it_is_if_only_attention_draws():
    def middle(_, h):
        torch.manual_seed(7)
        return torch.nn.functional.scaled_dot_product_attention(h[None], h[None], h[None], dropout_p=0.5)[0]

    assert_refused(Around(middle), "calls torch.manual_seed")


def test_or_a_recurrent_layer():
    def middle(self, h):
        torch.manual_seed(7)
        return self.rnn(h[:, None])[0][:, 0]

    rnn = torch.nn.GRU(4, 4, 2, batch_first=True, dropout=0.5)
    assert_refused(Around(middle, lambda self: setattr(self, "rnn", rnn)), "calls torch.manual_seed")


def test_an_occasional_log_of_a_value_is_refused():
    def log(kept, h):
        kept[0] += 1
        if kept[0] == 30 or kept[0] % 100 == 0:
            print(f"{float(h.mean()):.3f}")
        return h

    assert_refused(keeping(lambda: [0], log), "return what is to be logged")


@pytest.mark.parametrize("first", [-1, 0])
def test_a_checkpoint_that_the_module_writes_now_and_then_is_left_alone(tmp_path, first):
    def save(self, h):
        self.calls += 1
        if self.calls % 1000 == 0:
            torch.save(self.state_dict(), tmp_path / "weights")
        if self.calls and self.calls % 1000 == 0:
            (tmp_path / "count").write_text(str(self.calls))
            (tmp_path / "older").unlink()
            (tmp_path / f"step-{self.calls}").mkdir(exist_ok=True)
        return h

    files = [tmp_path / name for name in ("weights", "count", "older")]
    for file in files:
        file.write_bytes(b"last night's")
    with pytest.raises(sw.torch.UnsupportedModel, match=r"calls torch.save|changes \['calls'\]"):
        sw.torch.load(Around(save, lambda self: setattr(self, "calls", first)), torch.ones(5, 4), sw.Graph())
    assert {file.read_bytes() for file in files} == {b"last night's"}
    assert set(tmp_path.iterdir()) == set(files)


def test_a_count_that_changes_no_result_is_refused_since_it_would_not_advance():
    def log(kept, h):
        kept["calls"] += 1
        kept["means"].append(h.detach().mean())
        return h

    assert_refused(keeping(lambda: {"calls": 0, "means": []}, log), r"kept\['calls'\].*kept\['means'\]")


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


@pytest.mark.parametrize("middle", [cache_a_table, memoize_a_table, keep_a_record, grow_a_buffer])
def test_a_cache_or_a_record_trains_as_in_pytorch(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle))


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
    started = queue.SimpleQueue()

    def load_one():
        loader.batches.append(started.qsize())
        started.put(None)

    def middle(self, h):
        thread = threading.Thread(target=load_one)
        thread.start()
        thread.join()
        return h

    sw.torch.load(Around(middle), EXAMPLE, sw.Graph())
    assert loader.batches == list(range(started.qsize())) != []


class Doubled(torch.autograd.Function):
    @staticmethod
    def forward(_, x):
        return 2 * x


def test_another_thread_sees_pytorch_as_it_is_meanwhile():
    seen = queue.SimpleQueue()

    def serve():
        Doubled.apply(torch.ones(1))
        with torch.inference_mode():
            seen.put(torch.is_inference_mode_enabled())

    def middle(_, h):
        thread = threading.Thread(target=serve)
        thread.start()
        thread.join()
        return h

    sw.torch.load(Around(middle), EXAMPLE, sw.Graph())
    assert seen.get_nowait()


def test_a_call_in_another_thread_does_not_take_this_calls_mode():
    def middle(self, h):
        if not self.training and other.ident is None:
            other.start()
            # It must still be waiting when this gives up.
            other.join(1)
        return h * self.training

    g, outputs = sw.Graph(), queue.SimpleQueue()
    other = threading.Thread(target=lambda: outputs.put(model(x)))
    module, x = Around(middle), g.input("x", (None, 4))
    model, batch = sw.torch.load(module, EXAMPLE, g), torch.ones(3, 4)
    model(x, training=False)
    other.join()
    np.testing.assert_allclose(run(outputs.get_nowait(), {x: batch}), module(batch).detach(), atol=1e-5)


def test_a_large_array_may_be_read_and_a_queue_may_be_filled():
    def middle(self, h):
        with self.has_news:
            self.news.put("called")
        return h * self.table[1]

    kept = {"table": np.arange(3 << 20), "news": queue.Queue(), "has_news": threading.Condition()}
    assert_trains_as_in_pytorch(lambda: Around(middle, lambda self: vars(self).update(kept)))


@pytest.mark.parametrize("is_asked", [False, True])
def test_a_librarys_own_state_matters_only_if_its_code_runs(is_asked):
    library = {"__name__": "locks", "_STATE": types.SimpleNamespace(gate=queue.Queue())}
    exec(compile("def state(): return _STATE", "site-packages/locks.py", "exec"), library)

    class Gated(nn.Module):
        def __init__(self):
            super().__init__()
            self.gate, self.state = nn.Parameter(torch.ones(4)), library["state"]

        def forward(self, x):
            return -x if is_asked and self.state().gate.empty() else x * self.gate

    refusal = pytest.raises(sw.torch.UnsupportedModel, match=r"_STATE\.gate")
    with refusal if is_asked else contextlib.nullcontext():
        sw.torch.load(Gated(), torch.ones(2, 4), sw.Graph())
