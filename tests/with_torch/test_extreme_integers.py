"""The least int64 is a usual mark for a missing id or time, and has no negative."""

import itertools

import numpy as np
import pytest
import torch
from idioms import Function, run

import stepwise as sw

FUNCTIONS = {
    "fmod": torch.fmod,
    "remainder": torch.remainder,
    "trunc": lambda a, b: torch.div(a, b, rounding_mode="trunc"),
    "floor": lambda a, b: a // b,
    "fmod by a number": lambda a, _: torch.fmod(a, 1000),
    "pow": lambda a, b: (a % 3 - 1) ** b,
    "amin": lambda a, b: b.scatter_reduce(0, b % 3, a, "amin"),
    "amax": lambda a, b: b.scatter_reduce(0, b % 3, a, "amax", include_self=False),
    "min": lambda a, b: torch.stack([a, b]).min(0).values + torch.minimum(a, b) + a.amin() + a.argmin(),
    "descending": lambda a, _: a.sort(descending=True, stable=True).indices,
    "least": lambda a, _: a.topk(9, largest=False).values,
    "cummin": lambda a, _: a.flip(0).cummin(0).values,
    "sign": lambda a, b: a.sign() + a.signbit() + a.abs() + b.clamp(min=a),
}


@pytest.mark.parametrize("dtype", [torch.int32, torch.int64])
@pytest.mark.parametrize("name", FUNCTIONS)
def test_results_at_the_ends_of_an_integer_type_are_pytorchs(name, dtype):
    least, greatest = torch.iinfo(dtype).min, torch.iinfo(dtype).max
    ends = [least, least + 1, -1000, -7, 1, 7, 1000, greatest]
    a, b = torch.tensor(list(itertools.product([*ends, 0, -1], ends)), dtype=dtype).T
    model = sw.torch.load(Function(FUNCTIONS[name]), (a.to("meta"), b.to("meta")), sw.Graph())
    np.testing.assert_array_equal(run(model(a, b)), FUNCTIONS[name](a, b))
