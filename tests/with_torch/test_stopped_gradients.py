"""Gradients stop where they do in PyTorch, or the module is refused by name."""

import pytest
import torch
from idioms import Around, assert_refused, assert_trains_as_in_pytorch
from torch.utils.checkpoint import checkpoint


def no_grad_in_autocast(_, h):
    with torch.autocast("cpu", enabled=False):
        with torch.no_grad():
            mean = h.mean(0)
        return h - mean + h.detach().square()


def inference_mode(_, h):
    with torch.inference_mode():
        mean = h.mean(0)
    return h - mean.clone()


def slice_under_no_grad(_, h):
    target = torch.zeros(h.shape)
    with torch.no_grad():
        target[:, :2] = h[:, 2:]
    return h + target


def enabled_again(self, h):
    with torch.no_grad():
        scale = h.mean(0)
        with torch.enable_grad():
            gated = h * self.gate
    return gated * scale


def frozen_for_a_call(self, h):
    self.above.requires_grad_(False)
    judged = self.above(h)
    for parameter in self.above.parameters():
        parameter.requires_grad = True
    return h * judged


def filled_and_then_detached(_, h):
    target = torch.zeros(h.shape)
    target[:, :2] = h[:, 2:]
    return h + target.detach()


def detached_in_place(_, h):
    doubled = 2 * h
    doubled.detach_()
    return h * doubled


def converted_to_no_effect(_, h):
    with torch.no_grad():
        mean = h.float().contiguous().type_as(h).T.mean(1)
    return h - mean


def frozen_and_then_filled(_, h):
    target = torch.zeros(h.shape).requires_grad_(False)
    target[:, :2] = h[:, 2:]
    return h * target


def shaped_like_an_activation(_, h):
    scale, shift = torch.zeros_like(h), torch.ones(4).type_as(h)
    scale.data.fill_(0.5)
    shift.data[0] = 2
    return h * scale + shift


def changed_once_nothing_needs_it(_, h):
    return h * (h + 1).detach().sigmoid_()


def averaged_through_data(self, h):
    self.state.data.mul_(0.5).add_(h.mean(0)).add_(self.gate)
    scaled = self.state.data * h
    self.previous.data[:2] = h[0, :2]
    return scaled - self.state + self.previous


def filled_through_a_detached_alias(_, h):
    target = torch.zeros(h.shape)
    target.detach()[:, :2] = h[:, 2:]
    return h * target


def detached_and_then_filled(_, h):
    target = torch.zeros(h.shape)
    alias = target.detach()
    target += h
    return target + alias.square()


def perturbed_by_its_own_gradient(self, h):
    if not self.training:
        return h
    return h + torch.autograd.grad(h.square().sum(), self.below.bias, retain_graph=True)[0] / 9


def penalized_by_its_own_gradient(self, h):
    if not self.training:
        return h
    return h + torch.autograd.grad(h.square().sum(), self.below.bias, create_graph=True)[0] / 9


STOPS = [
    no_grad_in_autocast, inference_mode, slice_under_no_grad, enabled_again, frozen_for_a_call,
    filled_and_then_detached, detached_in_place, converted_to_no_effect, changed_once_nothing_needs_it,
    frozen_and_then_filled, shaped_like_an_activation, averaged_through_data, filled_through_a_detached_alias,
    detached_and_then_filled, perturbed_by_its_own_gradient, penalized_by_its_own_gradient,
]  # fmt: skip


@pytest.mark.parametrize("middle", STOPS)
def test_gradients_stop_where_they_do_in_pytorch(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle))


@pytest.mark.parametrize(
    "write",
    [
        lambda h: h.data.round_(),
        lambda h: h.detach()[:, 0].masked_fill_(h[:, 1] > 0, 0),
        torch.no_grad()(lambda h: h.clamp_(0)),
    ],
)
def test_a_write_behind_autograds_back_is_refused(write):
    assert_refused(Around(lambda _, h: (write(h), h)[1]), r"write x \+ \(changed - x\)\.detach\(\)")


def test_a_detached_alias_that_has_gained_a_gradient_of_its_own_is_refused_if_it_is_used():
    assert_refused(Around(lambda _, h: torch.zeros(h.shape).detach().add_(h)), "detached tensor is changed")


def test_a_backward_pass_inside_the_forward_pass_is_refused():
    assert_refused(Around(lambda _, h: (h.sum().backward(retain_graph=True), h)[1]), "calls backward")


@pytest.mark.parametrize("is_reentrant", [True, False])
def test_a_checkpoint_is_refused_unless_it_is_to_be_ignored_and_then_trains(is_reentrant):
    def make():
        return Around(lambda self, h: checkpoint(self.above, h, use_reentrant=is_reentrant))

    assert_refused(make(), r"checkpointing would be ignored.*sw\.torch\.stage")
    assert_trains_as_in_pytorch(make, ignore_checkpointing=True)


class Flipped(torch.autograd.Function):
    @staticmethod
    def forward(_, x):
        return x.clone()

    @staticmethod
    def backward(_, gradient):
        return -gradient


flip = Flipped.apply


def test_an_alias_of_a_functions_apply_is_refused_where_it_has_a_gradient():
    assert_refused(Around(lambda _, h: flip(h)), "backward of Flipped")
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: h * torch.no_grad()(lambda: flip(h))()))
    assert "apply" not in vars(Flipped) and Flipped.forward.__code__.co_filename == __file__


def test_a_hook_after_accumulation_is_refused():
    module = Around(lambda _, h: h, lambda self: self.gate.register_post_accumulate_grad_hook(print))
    assert_refused(module, "backward hook.*on gate")
