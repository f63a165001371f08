"""A module that cannot be compared with its translation is run on made-up values, beside its trace."""

import contextlib
import functools
import inspect
import os

import numpy as np
import pytest
import torch
from known_issues import expect_fixed, known_issue
from test_idioms import EXAMPLE, Around, assert_refused, assert_trains_as_in_pytorch, run
from torch import nn
from torch._subclasses.fake_tensor import FakeTensor, is_fake
from torch.nn import functional as F

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:torch.load")


def is_called_by_the_exporter(_):
    frame = inspect.currentframe()
    while frame and not frame.f_globals["__name__"].startswith("torch.export"):
        frame = frame.f_back
    return frame is not None


@pytest.mark.parametrize("device", ["cpu", "meta"])
@pytest.mark.parametrize(
    "is_traced", [is_fake, lambda h: isinstance(h, FakeTensor), is_called_by_the_exporter]
)
def test_a_module_that_inspects_the_tracers_own_objects_is_refused(is_traced, device):
    def middle(self, h):
        return F.dropout(self.norm(-h if is_traced(h) else h))

    module = Around(middle, lambda self: setattr(self, "norm", nn.BatchNorm1d(4))).to(device)
    assert_refused(module, "on made-up values, output 0 differs")


def test_so_is_one_that_then_changes_a_buffer():
    module = Around(lambda self, h: h if is_fake(h) else (self.state.add_(1), h)[1])
    assert_refused(module, "the buffer 'state' differs")
    assert not module.state.any()


def test_it_may_do_so_to_take_an_equivalent_path():
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: h + h if is_fake(h) else 2 * h))


class Large(nn.Module):
    def __init__(self, middle):
        super().__init__()
        self.table = nn.Embedding(10**10, 8, padding_idx=1, device="meta")
        self.bags = nn.EmbeddingBag(10**10, 8, padding_idx=1, device="meta")
        self.middle = middle

    def forward(self, ids):
        return self.middle(self.table(ids + 10**9).sum(1) + self.bags(ids))


def test_its_tables_may_be_of_any_size():
    ids = torch.ones(5, 3, dtype=torch.int64)
    sw.torch.load(Large(torch.tanh), ids, sw.Graph())
    with pytest.raises(sw.torch.UnsupportedModel, match="on made-up values"):
        sw.torch.load(Large(lambda h: -h if is_fake(h) else h), ids, sw.Graph())


@pytest.mark.parametrize("count", [lambda n: torch.empty(n), lambda n: torch.bincount(torch.tensor([n]))])
def test_it_is_not_run_as_far_as_a_large_tensor_that_its_trace_lacks(count):
    def middle(_, h):
        if not is_fake(h):
            os.set_blocking(write_end, len(count(2**27 + 1)) < 0)
        return h

    # All that Python keeps is put back, so the mark is left in the kernel.
    read_end, write_end = os.pipe()
    with open(read_end), open(write_end):
        sw.torch.load(Around(middle), EXAMPLE, sw.Graph())
        assert os.get_blocking(write_end)


def test_nothing_that_is_made_up_is_kept_or_written(tmp_path):
    def middle(self, h):
        if not is_fake(h):
            self.last = first_gate(self)
            (tmp_path / "mean").write_text(str(float(h.mean())))
        return F.dropout(h)

    first_gate = functools.cache(lambda module: module.gate.clone())
    module = Around(middle).to("meta")
    sw.torch.load(module, EXAMPLE, sw.Graph(), init=lambda *_: 0.0)
    assert not hasattr(module, "last") and first_gate(module).is_meta and not list(tmp_path.iterdir())
    assert all(it.is_meta for it in module.parameters())


@known_issue("torch_meta_module_that_can_tell_it_is_traced")
def test_one_that_then_differs_only_on_other_values_is_right_or_refused():
    module = Around(lambda _, h: h if is_fake(h) else h.clamp(min=-0.99))
    batch = torch.linspace(-50, 50, 4000).view(-1, 4)
    with contextlib.suppress(sw.torch.UnsupportedModel):
        actual = run(sw.torch.load(module, EXAMPLE, sw.Graph())(batch))
        expect_fixed(np.allclose(actual, module(batch).detach(), atol=1e-5), "it took the other branch")
