"""Buffers, weights and modes behave as they do in PyTorch, or are refused by name."""

import contextlib
import copy

import numpy as np
import pytest
import torch
from idioms import EXAMPLE, Around, assert_refused, assert_trains_as_in_pytorch, run
from torch import nn

import stepwise as sw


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


def test_a_step_gets_nothing_of_a_call_that_it_does_not_use():
    g = sw.Graph()
    model = sw.torch.load(nn.Sequential(nn.BatchNorm1d(4), nn.Dropout()), EXAMPLE, g)
    _, second = (model(g.input(name, (5, 4))) for name in ("first", "second"))
    with sw.serial() as session:
        session.compile(second).run({"second": torch.randn(5, 4)})
        assert session.read(model.variables["0.num_batches_tracked"]) == 1 == session.read("random_counter")
