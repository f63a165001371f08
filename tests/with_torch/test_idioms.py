"""Idioms that tracing would get wrong in silence train as they do in PyTorch, or are refused by name.

The examples here are on the meta device, so that the comparison at `load` cannot stand in for a translation.
"""

import contextlib
import copy
import itertools

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint

import stepwise as sw

EXAMPLE = torch.ones(5, 4, device="meta")


class Around(nn.Module):
    """Two layers around `middle(self, h)`, with whatever else `prepare(self)` adds."""

    def __init__(self, middle, prepare=None):
        super().__init__()
        torch.manual_seed(0)
        self.below, self.above, self.middle = nn.Linear(4, 4), nn.Linear(4, 4), middle
        self.gate = nn.Parameter(torch.rand(4))
        self.register_buffer("state", torch.zeros(4))
        self.register_buffer("previous", torch.zeros(4))
        if prepare:
            prepare(self)

    def forward(self, x):
        return self.above(self.middle(self, self.below(x).sin()))


def assert_trains_as_in_pytorch(make, example=EXAMPLE):
    reference, g, batches = make(), sw.Graph(), torch.randn(4, 5, 4)
    model, x = sw.torch.load(make(), example, g), g.input("x", (None, 4))
    loss, optimizer = sw.square(model(x) - 1).mean(), torch.optim.SGD(reference.parameters(), 0.3)
    with sw.serial() as session:
        step = session.compile(loss, sw.optim.SGD(0.3).minimize(loss))
        for batch in batches:
            optimizer.zero_grad()
            expected = (reference(batch) - 1).square().mean()
            expected.backward()
            optimizer.step()
            np.testing.assert_allclose(step.run({x: batch}).value, expected.item(), rtol=1e-5)
        predictions = session.compile(model(x, training=False)).run({x: batches[0]}).value
        np.testing.assert_allclose(predictions, reference.eval()(batches[0]).detach(), atol=1e-5)


def assert_refused(module, reason):
    with pytest.raises(sw.torch.UnsupportedModel, match=reason):
        sw.torch.load(module, EXAMPLE, sw.Graph())


def run(fetch, feeds=None):
    return sw.serial().compile(fetch).run(feeds).value


def running_mean(self, h):
    if self.training:
        self.state = 0.5 * self.state + h.detach().mean(0)
    return h - self.state


def shifted_along(self, h):
    oldest, self.previous, self.state = self.previous, self.state, h.detach().mean(0)
    return h + oldest


def cached(self, h):
    if self.cache is None:
        self.cache = torch.arange(h.size(1)).cos()
    return h * self.cache


def with_cache(self):
    self.register_buffer("cache", None, persistent=False)


@pytest.mark.parametrize("middle", [running_mean, shifted_along, cached])
def test_a_buffer_may_be_assigned(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle, with_cache))


def test_an_output_may_be_the_old_value_of_an_assigned_buffer():
    class Delay(Around):
        def forward(self, x):
            old, self.state = self.state, x.sum(0)
            return old

    g = sw.Graph()
    step = sw.serial().compile(sw.torch.load(Delay(None), EXAMPLE, g)(g.constant(np.ones((5, 4)))))
    assert [step.run().value[0] for _ in range(2)] == [0, 5]


def test_an_assignment_that_no_variable_can_follow_is_refused():
    def grows(self, h):
        self.state = torch.cat([self.state, h.detach()[0]])
        return h

    def starts_from_data(self, h):
        self.cache = h.detach().mean(0) if self.cache is None else self.cache
        return h - self.cache

    assert_refused(Around(grows), "'state' another shape")
    assert_refused(Around(starts_from_data, with_cache), "'cache' another shape")
    assert_refused(Around(running_mean, lambda self: setattr(self, "previous", self.state)), "untie")


def keep_in_containers(self):
    gate = self.gate
    self.listed, self.gated = [self.below.weight, {"state": self.state}], lambda h: h * gate


def through_containers(self, h):
    self.listed[1]["state"].add_(h.detach().mean(0))
    return self.gated(h) + torch.stack([self.listed[0]]).square().sum() / 9 + self.state / 9


def test_a_weight_may_be_reached_through_a_list_a_dict_or_a_closure():
    assert_trains_as_in_pytorch(lambda: Around(through_containers, keep_in_containers))


def test_weights_that_share_memory_are_refused_unless_they_are_apart_in_it():
    def tie(self):
        self.above.weight = nn.Parameter(self.below.weight.t())

    def split(self):
        self.below.weight, self.above.weight = map(nn.Parameter, torch.randn(4, 8).div(3).chunk(2, 1))

    assert_refused(Around(lambda _, h: h, tie), "shares its memory with 'below.weight'")
    kept_view = Around(lambda self, h: h * self.view, lambda self: setattr(self, "view", self.gate.data[:1]))
    assert_refused(kept_view, "'gate' shares its memory")
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: h, split))


def not_persistent(self):
    self.register_buffer("state", torch.zeros(4), persistent=False)


def saved_as_a_copy(self):
    self.below.register_state_dict_post_hook(
        lambda _, state, prefix, __: state.update({f"{prefix}weight": state[f"{prefix}weight"].double()})
    )


@pytest.mark.parametrize("prepare", [not_persistent, saved_as_a_copy])
def test_a_weight_outside_the_state_dict_is_a_variable(prepare):
    assert_trains_as_in_pytorch(lambda: Around(running_mean, prepare))


def test_a_module_that_is_loaded_to_evaluate_reads_the_buffer_that_training_changes():
    module, g = Around(running_mean, not_persistent).eval(), sw.Graph()
    model = sw.torch.load(module, EXAMPLE, g)
    with sw.serial() as session:
        step = session.compile(model(g.constant(np.ones((5, 4)))))
        session.compile(updates=model.variables["state"].assign(np.ones(4, "float32"))).run()
        module.state += 1
        np.testing.assert_allclose(step.run().value, module(torch.ones(5, 4)).detach(), atol=1e-6)


class Counting(Around):
    def forward(self, x, counts=False):
        return x * (self.state.add_(1) if counts else self.state)


@pytest.mark.parametrize(
    "place",
    [
        lambda call: call(),
        lambda call: sw.replicate(call, 2)().sum(),
        lambda call: sw.cond(sw.asarray(True), call, call),
    ],
)
def test_another_graph_never_reads_the_first_value_of_a_buffer_that_only_other_arguments_change(place):
    def compile_call(init=None, place=lambda call: call(), **arguments):
        model = sw.torch.load(Counting(None, not_persistent), EXAMPLE, sw.Graph(), init=init)
        x = model.graph.constant(np.ones((5, 4)))
        return session.compile(place(lambda: model(x, **arguments)))

    with sw.serial() as session:
        earlier = compile_call(place=place)
        assert not earlier.run().value.any()
        assert compile_call(counts=True).run().value.all()
        for step in (earlier, compile_call(place=place)):
            with pytest.raises(sw.StepFailed, match=r"changed the buffer 'state'.*name it in init="):
                step.run()
        assert compile_call({"state": np.zeros(4)}).run().value.all()


def test_a_write_to_a_buffer_that_is_taken_for_a_constant_is_refused():
    state = sw.torch.load(Counting(None, not_persistent), EXAMPLE, sw.Graph()).variables["state"]
    with sw.serial() as session:
        for write in (lambda: session.compile(updates=state.add(state)), lambda: session.write(state, 1)):
            with pytest.raises(sw.GraphError, match="make it persistent"):
                write()


@pytest.mark.parametrize("now_and_then", [False, True])
def test_all_variables_may_be_copied_from_a_twin_unless_that_changes_such_a_constant(now_and_then):
    def load(prefix, scale):
        def prepare(self):
            self.register_buffer("positions", torch.arange(4), persistent=False)
            self.register_buffer("scale", torch.tensor(scale), persistent=False)

        return sw.torch.load(
            Around(lambda self, h: h * self.positions * self.scale, prepare), EXAMPLE, g, prefix=prefix
        ).variables

    def follow(source):
        with sw.when(g.constant(True)) if now_and_then else contextlib.nullcontext():
            updates = [
                it.assign(0.9 * it + 0.1 * source[name] if it.dtype.kind == "f" else source[name])
                for name, it in teacher.items()
            ]
        session.compile(updates=updates).run()

    g = sw.Graph()
    teacher = load("teacher/", 0.7)
    with sw.serial() as session:
        follow(load("student/", 0.7))
        session.write(teacher["positions"], np.arange(4))
        assert session.read(teacher["scale"]) == np.float32(0.7)
        with pytest.raises(sw.StepFailed, match=r"'scale'.*make it persistent"):
            follow(load("other/", 0.71))


def test_a_parameter_that_is_frozen_after_its_use_is_refused():
    assert_refused(Around(lambda self, h: (self.below.requires_grad_(False), h)[1]), "leaves it frozen")


def test_a_state_dict_that_would_lack_what_was_trained_is_refused():
    model = sw.torch.load(Around(running_mean, saved_as_a_copy), EXAMPLE, sw.Graph())
    with pytest.raises(sw.GraphError, match=r"below\.weight"):
        model.state_dict(sw.serial())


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


def test_a_reentrant_checkpoint_trains():
    assert_trains_as_in_pytorch(lambda: Around(lambda self, h: checkpoint(self.above, h, use_reentrant=True)))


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


@pytest.mark.parametrize("assigns", [False, True])
def test_a_mode_that_would_change_a_weight_is_refused_and_changes_nothing(assigns):
    class Merging(nn.Linear):
        merged = False

        def train(self, mode=True):
            self.merged = not mode
            if assigns:
                self.weight.data = self.weight.data + 1
            else:
                self.weight.data += 1
            return super().train(mode)

    module, g = Merging(4, 4), sw.Graph()
    model, before = sw.torch.load(module, EXAMPLE, g), module.weight.clone()
    with pytest.raises(sw.torch.UnsupportedModel, match=r"eval\(\) changes"):
        model(g.input("x", (5, 4)), training=False)
    assert module.training and not module.merged and torch.equal(module.weight, before)


def test_train_reaches_every_part_and_none_gives_the_modules_own_modes_back():
    module, g, x = nn.Sequential(nn.BatchNorm1d(4).eval()), sw.Graph(), torch.randn(5, 4)
    model = sw.torch.load(module, EXAMPLE, g)
    trained, own = (run(model.train(mode)(g.constant(x.numpy()))) for mode in (True, None))
    np.testing.assert_allclose(trained, copy.deepcopy(module).train()(x).detach(), atol=1e-5)
    np.testing.assert_allclose(own, module(x).detach(), atol=1e-5)


def test_sync_batch_norm_is_refused_only_where_replicas_would_need_it():
    g = sw.Graph()
    model, x = sw.torch.load(nn.SyncBatchNorm(4), EXAMPLE, g), g.input("x", (8, 4))
    model(x)
    with pytest.raises(sw.torch.UnsupportedModel, match="SyncBatchNorm"):
        sw.replicate(model, 2)(x)
    sw.replicate(model.eval(), 2)(x)


class Function(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, *inputs):
        return self.function(*inputs)


def test_a_step_gets_nothing_of_a_call_that_it_does_not_use():
    g = sw.Graph()
    model = sw.torch.load(nn.Sequential(nn.BatchNorm1d(4), nn.Dropout()), EXAMPLE, g)
    _, second = (model(g.input(name, (5, 4))) for name in ("first", "second"))
    with sw.serial() as session:
        session.compile(second).run({"second": torch.randn(5, 4)})
        assert session.read(model.variables["0.num_batches_tracked"]) == 1 == session.read("random_counter")


def under_when(model, x, condition):
    with sw.when(condition):
        return model(x)


def in_a_branch(model, x, condition):
    return sw.cond(condition, lambda: model(x), lambda: x.sum())


def in_a_loop(model, x, condition):
    return sw.while_loop(lambda total: condition & (total == 0), lambda total: model(x + total), 0.0)


@pytest.mark.parametrize("call", [under_when, in_a_branch, in_a_loop])
def test_a_branch_on_a_length_is_checked_under_a_condition(call):
    g = sw.Graph()
    model = sw.torch.load(Function(lambda x: x.sum() if x.size(0) < 6 else x.mean()), torch.ones(3), g)
    step = sw.serial().compile(call(model, g.input("x", (None,)), g.input("on", (), "bool")))
    assert step.run({"x": np.ones(4), "on": True}).value == 4
    step.run({"x": np.ones(8), "on": False})
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"x": np.ones(8), "on": True})


@pytest.mark.parametrize(
    ("function", "refused"),
    [
        (lambda x: x.sum() + (9 if x.size(0) == 0 else 0), {0}),
        (lambda x: x.sum() + (0 if len(x) else 9), {0}),
        (lambda x: x.sum() + (0 if x.numel() > 1 else 9), {0, 1}),
        (lambda x: x.sum() + (0 if x.shape[0] != 1 else 9), {1}),
        (lambda x: x.sum() + (0 if x.size(0) < 7 else 9), set()),
        (lambda x: x.sum() / max(len(x), 1), {0}),
        (lambda x: (x[:, None] * x).sum(), set()),
        (lambda x: x.sum() / max(len(x) - 1, 1), set()),
        (lambda x: x.sum() * min(len(x), 3), set()),
        (lambda x: x[:, None].expand(-1, 2).squeeze(0).sum(0).square().sum(), {1}),
        (lambda x: torch.squeeze(x[None, :, None], dim=(0, -1)).sum(), set()),
    ],
)
def test_a_length_of_0_or_1_fails_the_step_just_if_it_takes_another_branch(function, refused):
    g = sw.Graph()
    step = sw.serial().compile(sw.torch.load(Function(function), torch.ones(3), g)(g.input("x", (None,))))
    for length in range(4):
        if length in refused:
            with pytest.raises(sw.StepFailed, match="lengths"):
                step.run({"x": np.ones(length)})
        else:
            assert step.run({"x": np.ones(length)}).value == function(torch.ones(length))


def test_a_length_that_varies_is_an_int():
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: h / (len(h) if isinstance(len(h), int) else 1)))


def doubled_through_a_copy(x):
    kept = x.clone()
    kept.T.contiguous().mul_(2)
    return kept


def resampled(x):
    return F.interpolate(x.sum(0)[None, None], len(x), mode="linear", align_corners=True)


@pytest.mark.parametrize(
    ("function", "refused"),
    [
        (lambda x: x.squeeze().softmax(0).sum(), {1}),
        (lambda x: x.sum() + x[:2].size(0), {0, 1}),
        (lambda x: x.sum() + len(x[-1:]), {0}),
        (doubled_through_a_copy, {1}),
        (resampled, {1}),
        (lambda x: x.sum(1, keepdim=True).squeeze().sigmoid(), set()),
        (lambda x: x[:, None].squeeze().softmax(-1), set()),
        (lambda x: F.linear(x[:, None].squeeze(), torch.eye(4), torch.ones(4)).relu().sum(-1), set()),
        (lambda x: F.normalize(F.layer_norm(x[:, None].squeeze(), [4]), dim=-1), set()),
        (lambda x: F.binary_cross_entropy_with_logits(x[:, :1].squeeze(), x[:, 3:].squeeze()), set()),
        (lambda x: (x[:, :1].squeeze() - x[:, 1]).square().mean(), set()),
        (lambda x: torch.stack([x[:, :1].squeeze(), x[:, 3:].squeeze()], -1).softmax(-1), set()),
        (lambda x: (x[:, :1] + torch.randint(9, (len(x), 1)) // 9).squeeze(), set()),
    ],
)
def test_a_short_length_that_pytorch_itself_treats_apart_fails_the_step_just_if_it_matters(function, refused):
    g = sw.Graph()
    step = sw.serial().compile(sw.torch.load(Function(function), EXAMPLE, g)(g.input("x", (None, 4))))
    # PyTorch cannot interpolate to nothing.
    for x in map(torch.randn, [(0, 4), (1, 4), (2, 4)][function is resampled :]):
        if len(x) in refused:
            with pytest.raises(sw.StepFailed):
                step.run({"x": x})
        else:
            np.testing.assert_allclose(step.run({"x": x}).value.squeeze(), function(x).squeeze(), atol=1e-5)


@pytest.mark.parametrize("skipped", [0, 1])
@pytest.mark.parametrize(
    "function",
    [
        lambda x, ids: x.squeeze().softmax(0).reshape(-1, 4)[ids > 100].sum(),
        lambda x, ids: (x.squeeze().abs().cumsum(0) / 5).floor().sum(),
        lambda x, ids: (ids.squeeze().cumsum(0) > 300).sum() + x.sum(),
        lambda x, ids: (ids > 100).squeeze().cumsum(0).sum() + x.sum(),
        lambda x, ids: (x.abs() / 2 / x.squeeze().size(0)).floor().sum(),
    ],
)
def test_made_up_values_do_not_hide_what_one_row_changes(function, skipped):
    g, module = sw.Graph(), Function(lambda x, ids: function(x[skipped:], ids[skipped:]))
    model = sw.torch.load(module, (torch.ones(8, 4), torch.full((8, 4), 200)), g)
    step = sw.serial().compile(model(g.input("x", (None, 4)), g.input("ids", (None, 4), "int64")))
    x, ids = 10 * torch.rand(4, 4), torch.full((4, 4), 200)
    np.testing.assert_allclose(step.run({"x": x, "ids": ids}).value, module(x, ids), rtol=1e-5)
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"x": x[: skipped + 1], "ids": ids[: skipped + 1]})


@pytest.mark.parametrize(
    "function",
    [
        lambda x, ids: (x * (ids > 100)).sum() / x.squeeze().size(0),
        lambda x, ids: (x - 5).relu().sum() / x.squeeze().size(0),
        lambda x, ids: (x - 5).relu().clamp(max=x.squeeze().size(0)).sum(),
        lambda x, ids: x[ids > 100].sum() / x.squeeze().size(0),
        lambda x, ids: (x - 5).relu().squeeze()[0].sum(),
        lambda x, ids: (ids // 100).squeeze()[0].sum() + x.sum(),
        lambda x, ids: (ids > 100).squeeze()[0].sum() + x.sum(),
        lambda x, ids: (x - 5).relu().flatten()[: x.squeeze().size(0)].sum(),
        lambda x, ids: ((x - 5).relu().squeeze().flip(0) * x).sum(),
        lambda x, ids: ((x - 5).relu().squeeze().unsqueeze(1) * torch.arange(16.0).view(4, 4)).sum(),
        lambda x, ids: ((x - 5).relu().squeeze().unsqueeze(1) + (x - 5).relu().squeeze()[None]).sum(),
        # In an index.
        lambda x, ids: torch.arange(99.0)[(ids // 100).squeeze()[0].sum()],
        lambda x, ids: torch.arange(99.0).index_select(0, (ids // 100).squeeze()[0].sum().view(1)),
        lambda x, ids: torch.arange(99.0)[(ids // 100).flatten()[: x.squeeze().size(0)].sum()],
        # In Python's numbers.
        lambda x, ids: (x - 5).relu().sum().item() / x.squeeze().size(0) + x.sum(),
        lambda x, ids: x.sum() + x[ids > 100].size(0) * x.squeeze().size(0),
        lambda x, ids: x.sum() + (ids > 100).sum().item() // 4 * x.squeeze().size(0),
        # In a selection that is empty.
        lambda x, ids: x[ids > 100][: x.squeeze().size(0)].sum(),
        lambda x, ids: (x[ids > 100] + x.squeeze().size(0)).sum(),
        lambda x, ids: x[ids > 100].expand(x.squeeze().size(0), -1).sum(),
        lambda x, ids: x[ids > 100].repeat(x.squeeze().size(0)).sum(),
        lambda x, ids: x.flatten().repeat_interleave(ids.flatten() // 100)[: x.squeeze().size(0)].sum(),
        # In what a gate is, in how it broadcasts, and in the last digits of an integer.
        lambda x, ids: (ids > 100).sum() if x.squeeze().ndim == 2 else (ids == 100).sum(),
        lambda x, ids: torch.maximum(x.squeeze().unsqueeze(1), torch.arange(3.0, 19).view(4, 4)).sum(),
        lambda x, ids: (ids + 100_000).sum() + x.squeeze().size(0),
    ],
)
def test_zeroes_do_not_hide_what_one_row_changes(function):
    g, module = sw.Graph(), Function(function)
    model = sw.torch.load(module, (torch.ones(8, 4), torch.full((8, 4), 200)), g)
    step = sw.serial().compile(model(g.input("x", (None, 4)), g.input("ids", (None, 4), "int64")))
    x, ids = torch.arange(6.0, 18).view(3, 4), torch.full((3, 4), 200)
    np.testing.assert_allclose(step.run({"x": x, "ids": ids}).value, module(x, ids), rtol=1e-5)
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"x": x[:1], "ids": ids[:1]})


@pytest.mark.parametrize(
    ("function", "refused"),
    [
        (lambda x: x.sum() / x.squeeze().size(1), [(1, 6, 4)]),
        (lambda x: x.sum() * (2 if x.squeeze().ndim == 1 else 1), [(1, 1, 4)]),
        (lambda x: x.squeeze().softmax(-1), []),
    ],
)
def test_one_row_is_judged_for_other_lengths_of_a_second_axis_too(function, refused):
    g = sw.Graph()
    model = sw.torch.load(Function(function), torch.ones(8, 4, 4), g)
    step = sw.serial().compile(model(g.input("x", (None, None, 4))))
    for x in map(torch.rand, [(2, 6, 4), (1, 6, 4), (1, 1, 4)][: 2 if (1, 6, 4) in refused else 3]):
        if x.shape in refused:
            with pytest.raises(sw.StepFailed, match="lengths"):
                step.run({"x": x})
        else:
            np.testing.assert_allclose(step.run({"x": x}).value.squeeze(), function(x).squeeze(), rtol=1e-5)


def test_zeroes_from_made_up_weights_do_not_hide_what_one_row_changes():
    g = sw.Graph()
    module = Around(lambda self, h: h * (self.gate.repeat(9) - 5).relu()[: h.squeeze().size(0)].sum())
    step = sw.serial().compile(sw.torch.load(module, EXAMPLE, g)(g.input("x", (None, 4))))
    with pytest.raises(sw.StepFailed, match="lengths"):
        step.run({"x": torch.ones(1, 4)})


@pytest.mark.parametrize(
    "function",
    [
        lambda bag, ids: bag(ids).sum(1, keepdim=True).squeeze(),
        lambda bag, ids: bag(ids.flatten() % 3, ids[:, 0] * 0).sum(1, keepdim=True).squeeze(),
        lambda bag, ids: bag.weight[ids[:, :1].squeeze() % 3].sum(-1),
        lambda bag, ids: bag.weight[ids[:, :1]].squeeze().tile(2),
        lambda bag, ids: bag.weight[ids[ids[:, 0] > 0]].sum((1, 2))[:, None].squeeze().sum(),
    ],
)
def test_lookups_with_a_squeeze_that_changes_nothing_take_one_row(function):
    g, ids = sw.Graph(), torch.tensor([[2, 0, 1, 2]])
    module = Function(lambda ids: function(module.bag, ids))
    module.bag = nn.EmbeddingBag(3, 4, mode="sum")
    step = sw.serial().compile(sw.torch.load(module, ids.repeat(8, 1), g)(g.input("ids", (None, 4), "int64")))
    np.testing.assert_allclose(step.run({"ids": ids}).value.squeeze(), module(ids).detach(), atol=1e-5)


@pytest.mark.parametrize(
    ("function", "is_refused"),
    [
        (lambda x: x[x[:, 0] > 0].squeeze().softmax(0).sum(), True),
        (lambda x: x[(x[:, 0] > 0).nonzero().squeeze()].mean(0).sum(), True),
        (lambda x: x[x[:, 0] > 0].squeeze(0).sum(0).square().sum(), True),
        (lambda x: x[(x[:, 0] > 2).nonzero().squeeze()].sum(), False),
        (lambda x: F.mse_loss(x[mask := x[:, 0] > 0][:, :1].squeeze(), x[mask][:, 1]), False),
        (lambda x: x[(x[:, 0] > 0).nonzero().squeeze(1)].mean(0).sum(), False),
    ],
)
@pytest.mark.filterwarnings("ignore:Using a target size")
def test_a_squeeze_of_one_selected_row_fails_the_step_just_if_it_matters(function, is_refused):
    g, x = sw.Graph(), -torch.rand(5, 4)
    step = sw.serial().compile(sw.torch.load(Function(function), EXAMPLE, g)(g.input("x", (None, 4))))
    for selected in (2, 1):
        x[:2, 0] = torch.tensor([3.0, 4.0 if selected == 2 else -1.0])
        if is_refused and selected == 1:
            with pytest.raises(sw.StepFailed, match="an axis that is always 1"):
                step.run({"x": x})
        else:
            np.testing.assert_allclose(step.run({"x": x}).value, function(x), atol=1e-5)


def test_a_model_with_a_huge_table_that_ends_in_a_bare_squeeze_takes_one_row():
    class Ranker(nn.Sequential):
        def forward(self, ids):
            return super().forward(ids).squeeze()

    g, ids = sw.Graph(), torch.zeros(2, dtype=torch.long)
    module = Ranker(nn.Embedding(1 << 28, 8, device="meta"), nn.Dropout(0.0), nn.Linear(8, 1))
    step = sw.serial().compile(sw.torch.load(module, ids, g)(g.input("ids", (None,), "int64")))
    np.testing.assert_allclose(step.run({"ids": [7]}).value, step.run({"ids": [7, 9]}).value[:1], atol=1e-6)


def test_a_step_that_would_put_nan_in_a_buffer_fails_and_can_be_skipped():
    def spread(self, h):
        self.state.add_(h.detach().var(0))
        self.previous.fill_(torch.inf)
        return h

    g = sw.Graph()
    model = sw.torch.load(Around(spread), EXAMPLE, g)
    loss = model(g.input("x", (None, 4))).mean()
    with sw.serial() as session:
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        report = sw.fit(step, [{"x": torch.randn(rows, 4)} for rows in (5, 1, 5)], skip_nonfinite=True)
        assert report.skipped == 1 and np.isfinite(session.read(model.variables["state"])).all()


@pytest.mark.parametrize(
    "function",
    [
        F.cross_entropy,
        lambda x, ids: x.gather(1, ids[:, None]),
        lambda x, ids: x.scatter(1, ids[:, None], 1.0),
        lambda x, ids: x.index_select(1, ids),
        lambda x, ids: x.index_add(0, ids, x),
        lambda x, ids: F.embedding(ids, x),
        lambda x, ids: F.embedding_bag(ids[None], x),
        lambda x, ids: x * F.one_hot(ids, 2),
    ],
)
def test_a_negative_index_fails_the_step_where_pytorch_raises(function):
    g, x, ids = sw.Graph(), torch.randn(2, 2), torch.tensor([1, 0])
    model = sw.torch.load(Function(function), (x, ids), g)
    step = sw.serial().compile(model(g.constant(x.numpy()), g.input("ids", (2,), "int64")))
    np.testing.assert_allclose(step.run({"ids": ids}).value, function(x, ids), atol=1e-6)
    with pytest.raises(sw.StepFailed, match="negative"):
        step.run({"ids": [-1, 0]})


@pytest.mark.parametrize(
    "function",
    [
        lambda x, low, high: x.clamp(0, 1) + 2 * x.clamp_min(0) + 4 * x.clamp_max(1),
        lambda x, low, high: x.clamp(low, high),
        lambda x, low, high: x.clamp(min=low) + 2 * x.clamp(max=high),
        lambda x, low, high: x.fmax(low) + 2 * x.fmin(high) + torch.logit(x / 4 + 0.25, 0.25),
        lambda x, low, high: F.hinge_embedding_loss(x, -torch.ones_like(x), reduction="none"),
        lambda x, low, high: F.margin_ranking_loss(x, low, torch.ones_like(x), reduction="none"),
        lambda x, low, high: F.multi_margin_loss(torch.stack([x, low], 1), torch.zeros_like(x).long()),
    ],
)
def test_gradients_at_the_bounds_are_pytorchs(function):
    columns = torch.tensor(list(itertools.product([-1.0, 0.0, 1.0, 2.0], repeat=3))).T
    leaves, g = [column.clone().requires_grad_() for column in columns], sw.Graph()
    inputs = [g.constant(column.numpy()) for column in columns]
    actual = run(sw.grad(sw.torch.load(Function(function), tuple(columns), g)(*inputs).sum(), inputs))
    expected = torch.autograd.grad(function(*leaves).sum(), leaves, materialize_grads=True)
    np.testing.assert_allclose(actual, torch.stack(expected), atol=1e-6)


def test_the_padding_row_of_a_large_table_is_zero_in_its_checkpoint_and_in_a_warm_start():
    def rows(init=None):
        g, module = sw.Graph(), nn.Embedding(300_000, 4, padding_idx=-2, device="meta")
        model = sw.torch.load(module, torch.zeros(2, dtype=torch.long), g, shards=2, init=init)
        return model(g.constant([299_997, 299_998]))

    with sw.local(2, 1) as cluster:
        monday = cluster.session("monday")
        before = monday.compile(rows()).run().value
        monday.restore(monday.save())
        warm = rows(lambda name, own: sw.init.from_checkpoint("monday", name))
        assert before[0].all() and not monday.read("weight", [299_998]).any()
        np.testing.assert_array_equal(cluster.session("tuesday").compile(warm).run().value, before)


LIKELIHOODS = {
    "normal": lambda h: torch.distributions.Normal(h, h.exp()).log_prob(h.cos()),
    "log normal": lambda h: torch.distributions.LogNormal(h, h.exp()).log_prob(h.square() + 1),
    "categorical": lambda h: h * torch.distributions.Categorical(logits=h).entropy()[:, None],
}


@pytest.mark.parametrize("name", LIKELIHOODS)
def test_a_distribution_that_checks_its_arguments_trains(name):
    assert_trains_as_in_pytorch(lambda: Around(lambda _, h: LIKELIHOODS[name](h).tanh()))


def test_and_a_bad_argument_fails_the_step():
    module = Around(lambda _, h: h + torch.distributions.Normal(h, h - 2).mean)
    with pytest.raises(sw.StepFailed, match=r"check at \S*distribution\.py"):
        run(sw.torch.load(module, EXAMPLE, sw.Graph())(torch.ones(5, 4)))


TAKINGS = {
    "sorted": lambda _, h: h.take_along_dim(h.argsort(1), 1),
    "along the batch": lambda _, h: torch.take_along_dim(h, h.argsort(0), dim=0),
    "from the end": lambda _, h: h.take_along_dim(torch.tensor([[-1, 0, -3, 2]]), -1),
    "from one row": lambda self, h: h * self.gate[None].take_along_dim(h.argsort(1), 1),
}


@pytest.mark.parametrize("name", TAKINGS)
def test_take_along_dim_lets_the_batch_vary(name):
    assert_trains_as_in_pytorch(lambda: Around(TAKINGS[name]), EXAMPLE[:3])
