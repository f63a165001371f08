"""Each of PyTorch's own operator samples is refused, or has PyTorch's values and gradients.

SAMPLES in the environment says how many of each operator's samples to try, evenly spread. RECORD names a
folder in which each operator leaves its counts, and the rules that its samples used.
"""

import json
import os
import warnings
from pathlib import Path

import numpy as np
import pytest
import torch
from torch.testing._internal.common_methods_invocations import op_db
from torch.utils import _pytree as pytree

import stepwise as sw

SAMPLES = int(os.environ.get("SAMPLES", 8))
CLAIMED = Path(__file__).with_name("operators.txt").read_text().split()
OPERATORS = {f"{op.name}/{op.variant_test_name}".rstrip("/"): op for op in op_db}


class Case:
    """An operator as a function of the tensors among one sample's arguments."""

    def __init__(self, op, sample, varies):
        # Dropout has other bits than PyTorch's, and is tested by its distribution elsewhere.
        if "dropout_p" in sample.kwargs:
            sample.kwargs["dropout_p"] = 0.0
        if op.name == "nn.functional.multi_head_attention_forward":
            sample.args = (*sample.args[:9], 0.0, *sample.args[10:])
        self.op, self.name = op, sample.summary()
        self.leaves, self.structure = pytree.tree_flatten(((sample.input, *sample.args), sample.kwargs))
        self.places = [at for at, leaf in enumerate(self.leaves) if torch.is_tensor(leaf)]
        given = [self.leaves[at] for at in self.places]
        self.tensors = [x.detach().clone().contiguous().requires_grad_(x.requires_grad) for x in given]
        self.varies = varies
        """Whether the length of each first axis is known only when the step runs."""

    def __call__(self, tensors):
        given = dict(zip(self.places, tensors, strict=True))
        leaves = [given.get(at, leaf) for at, leaf in enumerate(self.leaves)]
        args, kwargs = pytree.tree_unflatten(leaves, self.structure)
        return [x for x in pytree.tree_leaves(self.op.op(*args, **kwargs)) if torch.is_tensor(x)]

    def feeds(self, g):
        arrays = [x.detach().numpy().copy() for x in self.tensors]
        shapes = [(None, *x.shape[1:]) if self.varies and x.shape[:1] > (1,) else x.shape for x in arrays]
        return {
            g.input(str(len(g.inputs)), shape, x.dtype): x for shape, x in zip(shapes, arrays, strict=True)
        }

    def check(self, feeds, fetch):
        expected = self(self.tensors)
        directions = {
            at: torch.randn(y.shape, dtype=y.dtype) for at, y in enumerate(expected) if y.requires_grad
        }
        if directions:
            wanted = [(x, ours) for x, ours in zip(self.tensors, feeds, strict=True) if x.requires_grad]
            total = sum((expected[at] * direction).sum() for at, direction in directions.items())
            expected += torch.autograd.grad(total, [x for x, _ in wanted], materialize_grads=True)
            total = sum((fetch[at] * direction.numpy()).sum() for at, direction in directions.items())
            fetch += sw.grad(total, [ours for _, ours in wanted])
        return fetch, [x.to_dense().numpy(force=True) for x in expected]


def compare(cases):
    """Gives the rules that were used. All the cases go in one module, since each export takes a while."""

    class Together(torch.nn.Module):
        def forward(self, tensors):
            return [case(own) for case, own in zip(cases, tensors, strict=True)]

    g = sw.Graph()
    model = sw.torch.load(Together(), ([[x.detach() for x in case.tensors] for case in cases],), g)
    feeds = [case.feeds(g) for case in cases]
    results = model([list(own) for own in feeds])
    fetches, expected = zip(*map(Case.check, cases, feeds, results), strict=True)
    step = sw.serial().compile([x for fetch in fetches for x in fetch])
    actual = iter(step.run({x: array for own in feeds for x, array in own.items()}).value)
    for case, wanted in zip(cases, expected, strict=True):
        for at, theirs in enumerate(wanted):
            ours, where = next(actual), f"result {at} of {case.name}"
            assert (ours.dtype, ours.shape) == (theirs.dtype, theirs.shape), where
            tolerance = 1e-5 if ours.dtype == np.float32 else 1e-7
            np.testing.assert_allclose(ours, theirs, rtol=tolerance, atol=tolerance, err_msg=where)
    return {node.op for *_, exported in model._tracer._exports for node in exported.program.nodes}


def refusals_among(cases, used):
    try:
        used |= compare(cases)
        return []
    except sw.torch.UnsupportedModel as refusal:
        if len(cases) == 1:
            return refusal.missing[:1]
        return refusals_among(cases[: len(cases) // 2], used) + refusals_among(cases[len(cases) // 2 :], used)


@pytest.mark.parametrize("name", CLAIMED)
def test_values_and_gradients(name):
    op, cases, used = OPERATORS[name], [], set()
    with warnings.catch_warnings(action="ignore"):
        for dtype, count in ((torch.float64, SAMPLES), (torch.int64, SAMPLES // 4)):
            # Integers tie, and PyTorch does not say which of equal elements `topk` gives.
            if dtype in op.supported_dtypes("cpu") and (name, dtype) != ("topk", torch.int64):
                has_gradient = dtype.is_floating_point and op.supports_autograd
                samples = list(op.sample_inputs("cpu", dtype, requires_grad=has_gradient))
                chosen = sorted({at * len(samples) // count for at in range(count) if samples})
                cases += [Case(op, samples[at], varies=bool(turn % 2)) for turn, at in enumerate(chosen)]
        refusals = refusals_among(cases, used)
    if folder := os.environ.get("RECORD"):
        record = {"passed": len(cases) - len(refusals), "refused": refusals, "used": sorted(used)}
        Path(folder, name.replace("/", "-")).write_text(json.dumps(record))
    assert 2 * len(refusals) < len(cases), refusals
