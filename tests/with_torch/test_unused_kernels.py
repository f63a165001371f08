"""Code for other devices, which a module names and never runs here, does not keep it from loading."""

import queue

import pytest
import torch
import triton
import triton.language as tl
from idioms import Around, assert_refused, assert_trains_as_in_pytorch


@triton.jit
def kernel(source, target, size: tl.constexpr):
    at = tl.arange(0, size)
    tl.store(target + at, tl.maximum(tl.clamp(tl.load(source + at), -0.5, 0.5), 0))


def clamp(x, pending=queue.Queue()):  # noqa: B008
    return x + pending.qsize()


def with_a_kernel(_, h):
    return kernel[(1,)](h, h, 4) if h.is_cuda else torch.maximum(torch.clamp(h, -0.5, 0.5), h * 0)


def with_a_namesake(_, h):
    return clamp(h) if h.is_cuda else torch.clamp(h, -0.5, 0.5)


@pytest.mark.parametrize("middle", [with_a_kernel, with_a_namesake])
def test_it_trains_by_its_plain_path(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle))


def test_a_default_argument_still_counts_if_its_function_is_called():
    def middle(_, h):
        return clamp(h)

    assert_refused(Around(middle), "may hold state")
