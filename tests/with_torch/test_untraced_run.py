"""A module must make the calls of its trace when it is run without the tracer."""

import functools
import inspect
import os

import numpy as np
import pytest
import torch
from idioms import EXAMPLE, Around, Function, assert_refused, assert_trains_as_in_pytorch, run
from torch import nn
from torch._subclasses.fake_tensor import FakeTensor, is_fake
from torch.nn import functional as F

import stepwise as sw

DIFFERS = "does something else when it is traced"


def is_called_by_the_exporter(_):
    frame = inspect.currentframe()
    while frame and not frame.f_globals["__name__"].startswith("torch.export"):
        frame = frame.f_back
    return frame is not None


def is_traced(h):
    return h.__class__.__name__ == "FakeTensor"


@pytest.mark.parametrize("device", ["cpu", "meta"])
@pytest.mark.parametrize(
    "finds_out", [is_traced, lambda h: isinstance(h, FakeTensor), is_called_by_the_exporter]
)
def test_a_module_that_inspects_the_tracers_own_objects_is_refused(finds_out, device):
    def middle(self, h):
        return F.dropout(self.norm(-h if finds_out(h) else h))

    module = Around(middle, lambda self: setattr(self, "norm", nn.BatchNorm1d(4))).to(device)
    assert_refused(module, rf"{DIFFERS}: it comes to neg at \S*test_untraced_run.py")


def assign(self, h):
    mean = h.detach().mean(0)
    self.state = self.state if is_traced(h) else mean
    return h


TRICKS = {
    "equivalent": lambda _, h: h + h if is_traced(h) else 2 * h,
    "buffer": lambda self, h: h if is_traced(h) else (self.state.add_(1), h)[1],
    "assigned buffer": assign,
    "gradient": lambda _, h: h if is_traced(h) else h.detach(),
    "no_grad": lambda _, h: torch.set_grad_enabled(is_traced(h))(torch.sin)(h),
    "number": lambda _, h: h.clamp(min=-9 if is_traced(h) else -0.99),
    "length": lambda _, h: h * (h.size(0) if is_traced(h) else 7),
    "or meta": lambda _, h: h if is_traced(h) or h.is_meta else h.clamp(min=-0.99),
    "dataflow": lambda _, h: (h.clamp(min=-0.99), h)[is_traced(h)],
    "weight": lambda self, h: h * (self.gate, self.above.bias)[is_traced(h)],
    "operator": lambda _, h: h if is_traced(h) else torch.ops.aten.abs.default(h),
    "read": lambda _, h: h if is_traced(h) or max(h.tolist()[0]) < 0.999 else -h,
}


@pytest.mark.parametrize("name", TRICKS)
def test_so_is_one_whose_difference_no_values_need_show(name):
    module = Around(TRICKS[name])
    assert_refused(module, DIFFERS)
    assert not module.state.any()
    assert_refused(module.to("meta"), DIFFERS)


def test_or_that_returns_another_tensor():
    assert_refused(Function(lambda x: (x.clamp(min=-9), x)[is_traced(x)]), DIFFERS)


@pytest.mark.parametrize(
    "middle",
    [
        lambda _, h: h + h if is_fake(h) else 2 * h,
        lambda _, h: h if is_fake(h) else h.clamp(min=-0.1).detach() + h,
    ],
)
def test_one_that_asks_is_fake_trains_on_pytorchs_branch(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle))


@pytest.mark.parametrize(
    "middle",
    [
        lambda _, h: torch.vmap(torch.sin)(h),
        lambda _, h: torch.profiler.record_function("middle")(torch.sin)(h),
        lambda _, h: h / max((h > 0).sum().item(), 1) * h.size(0) ** -0.5,
    ],
)
def test_what_pytorch_itself_does_otherwise_when_traced_is_no_difference(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle))


def test_a_huge_table_may_be_used_whole():
    module = Function(lambda ids: (module.table(ids) @ module.table.weight.T).logsumexp(1))
    module.table = nn.Embedding(10**9, 16, device="meta")
    assert (
        sw.torch.load(module, torch.arange(64), sw.Graph(), shards=8, reset_parameters=True)
        .variables["table.weight"]
        .shards
        == 8
    )


def test_one_that_pytorch_cannot_run_is_refused():
    assert_refused(Function(lambda x: x[(x.long() + 99)]), "cannot be run in PyTorch.*IndexError")


def test_a_large_batch_is_run_on_a_few_of_its_rows(capfd):
    def spread(x):
        print(x.size(0))
        return (x[:, :1, None] * torch.ones(1024, 1024)).sum((1, 2))

    sw.torch.load(Function(spread), torch.ones(4096, 4, device="meta"), sw.Graph())
    assert capfd.readouterr().out.split()[-1] == "2"
    with pytest.raises(sw.torch.UnsupportedModel, match=DIFFERS):
        tricky = Function(lambda x: spread(x) + is_traced(x))
        sw.torch.load(tricky, torch.ones(4096, 4, device="meta"), sw.Graph())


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
    sw.torch.load(Large(torch.tanh), ids, sw.Graph(), reset_parameters=True)
    with pytest.raises(sw.torch.UnsupportedModel, match=DIFFERS):
        sw.torch.load(Large(lambda h: -h if is_traced(h) else h), ids, sw.Graph())


@pytest.mark.parametrize("count", [lambda n: torch.empty(n), lambda n: torch.bincount(torch.tensor([n]))])
def test_it_is_not_run_as_far_as_a_large_tensor_that_its_trace_lacks(count):
    def middle(_, h):
        if not is_traced(h):
            os.set_blocking(write_end, len(count(2**27 + 1)) < 0)
        return h

    # All that Python keeps is put back, so the mark is left in the kernel.
    read_end, write_end = os.pipe()
    with open(read_end), open(write_end):
        assert_refused(Around(middle), DIFFERS)
        assert os.get_blocking(write_end)


def test_no_stand_in_is_kept_or_written(tmp_path):
    def middle(self, h):
        self.last = first_gate(self)
        if not is_traced(h):
            (tmp_path / "mean").write_text(str(float(h.mean())))
        return F.dropout(h)

    first_gate = functools.cache(lambda module: module.gate.clone())
    module = Around(middle).to("meta")
    assert_refused(module, DIFFERS)
    assert not hasattr(module, "last") and first_gate(module).is_meta and not list(tmp_path.iterdir())
    assert all(it.is_meta for it in module.parameters())


def test_one_that_differs_only_on_other_values_is_right():
    module = Around(lambda _, h: h if is_fake(h) else h.clamp(min=-0.99))
    batch = torch.linspace(-50, 50, 4000).view(-1, 4)
    actual = run(sw.torch.load(module, EXAMPLE, sw.Graph())(batch))
    np.testing.assert_allclose(actual, module(batch).detach(), atol=1e-5)


def past_an_item(_, h):
    greatest = h.max().item()
    return -h if greatest.__class__ is float and greatest > 9 else h


@pytest.mark.parametrize(
    "middle",
    [
        past_an_item,
        lambda _, h: -h if not is_traced(h) and h.size(0) > 99 else h,
        lambda _, h: h[: h.size(0) if isinstance(h, FakeTensor) else min(h.size(0), 99)],
    ],
)
def test_so_is_one_whose_difference_shows_only_for_other_lengths_or_items(middle):
    assert_refused(
        Around(middle), rf"{DIFFERS}: only in PyTorch does it come to the code at \S*test_untraced"
    )


def unless_it_prints_as_nan(_, h):
    text = f"the mean is {h.mean()}"
    return torch.zeros_like(h) if "nan" in text else h


@pytest.mark.parametrize(
    "middle",
    [
        unless_it_prints_as_nan,
        lambda _, h: h.nan_to_num() if "nan" in str(h) else h,
        lambda _, h: h.nan_to_num() if repr(h.sum().item()) == "nan" else h,
        lambda _, h: (print("NaN"), -h)[1] if "nan" in str(h[0].tolist()) else h,
    ],
)
def test_a_branch_on_the_text_of_values_is_refused(middle):
    assert_refused(Around(middle), r"makes text of a tensor's values at \S*test_untraced_run.py")
