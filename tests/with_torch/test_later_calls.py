"""A call is of the module as it is then, with or without gradients, and of no other module."""

from collections import OrderedDict

import numpy as np
import pytest
import torch
from idioms import Function, run
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

import stepwise as sw

IDS = torch.tensor([1, 2, 3])


class Ranker(nn.Module):
    def __init__(self):
        super().__init__()
        self.items, self.top, self.temperature = nn.Embedding(8, 2), nn.Linear(2, 1), 1.0

    def forward(self, ids):
        return self.top(self.items(ids))[:, 0] / self.temperature


def trained_by(loss):
    with sw.serial() as session:
        before = {name: session.read(it) for name, it in loss.graph.variables.items()}
        session.compile(updates=sw.optim.SGD(1).minimize(loss)).run()
        return {name for name, value in before.items() if (session.read(name) != value).any()}


@pytest.mark.parametrize(
    "change",
    [
        lambda it: setattr(it, "temperature", 2.0),
        lambda it: it.items.register_forward_hook(lambda _, __, rows: rows * 3),
        lambda it: it.top.register_forward_pre_hook(lambda _, rows: rows[0].relu()),
    ],
)
def test_a_call_follows_a_change_of_the_module(change):
    model = sw.torch.load(module := Ranker(), IDS, sw.Graph())
    earlier, expected = model(IDS), module(IDS).detach()
    change(module)
    np.testing.assert_allclose(run([earlier, model(IDS)]), [expected, module(IDS).detach()], atol=1e-5)


def test_a_module_that_has_not_changed_is_not_traced_again():
    model = sw.torch.load(module := Ranker(), IDS, sw.Graph())
    model(IDS), model(IDS, training=False)
    exports = model._tracer._exports
    module.eval()(IDS), model(IDS)
    assert model._tracer._exports is exports


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_weight_may_be_frozen_or_thawed_after_the_load(is_frozen):
    (module := Ranker()).items.requires_grad_(is_frozen)
    model = sw.torch.load(module, IDS, sw.Graph())
    module.items.requires_grad_(not is_frozen)
    assert ("items.weight" in trained_by(model(IDS).sum())) != is_frozen


def test_a_module_may_be_frozen_to_be_loaded_again_as_its_own_teacher():
    student = sw.torch.load(module := Ranker(), IDS, g := sw.Graph())
    teacher = sw.torch.load(module.requires_grad_(False), IDS, g, prefix="teacher.")
    assert trained_by((student(IDS) + teacher(IDS)).sum()) == set(student.variables)


def test_a_new_layer_is_refused():
    model = sw.torch.load(module := Ranker(), IDS, sw.Graph())
    module.top = nn.Linear(2, 1)
    with pytest.raises(sw.torch.UnsupportedModel, match=r"top\.weight.*load it again"):
        model(IDS)


@pytest.mark.parametrize("block", [torch.no_grad, torch.inference_mode])
def test_a_call_without_gradients_passes_none(block):
    g = sw.Graph()
    student, teacher = (sw.torch.load(Ranker(), IDS, g, prefix=it) for it in ("", "teacher."))
    with block():
        targets = teacher(IDS, training=False)
    assert trained_by(sw.nn.mean_squared_error(student(IDS), targets)) == set(student.variables)


@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_two_modules_do_not_share_weights_by_their_names(device):
    with torch.device(device):
        users, items = Ranker(), Ranker()
    first = sw.torch.load(users, IDS, g := sw.Graph(), reset_parameters=True)
    run(first(IDS))
    with pytest.raises(sw.GraphError, match="different prefixes"):
        sw.torch.load(items, IDS, g)
    run(first(IDS) + sw.torch.load(items, IDS, g, prefix="items.", reset_parameters=True)(IDS))


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_module_may_be_loaded_again_unless_it_has_a_new_layer(dtype):
    module, g = nn.Sequential(nn.Embedding(8, 2, dtype=dtype)), sw.Graph()
    assert not run(sw.torch.load(module, IDS, g)(IDS) - sw.torch.load(module, IDS, g)(IDS)).any()
    module[0] = nn.Embedding(8, 2, dtype=dtype)
    with pytest.raises(sw.GraphError, match="different prefixes"):
        sw.torch.load(module, IDS, g)


def test_a_layer_that_its_state_dict_renames_is_served():
    def make():
        return nn.Sequential(OrderedDict(top=checkpoint_wrapper(nn.Linear(4, 1))))

    model, x = (
        sw.torch.load(module := make(), torch.ones(2, 4), sw.Graph(), ignore_checkpointing=True),
        torch.randn(2, 4),
    )
    with sw.serial() as session:
        weights = {it.name: session.read(it) for it in model.variables.values()}
    assert sw.torch.load_weights(make(), weights)(x).equal(module(x))


def test_a_buffer_whose_elements_share_their_memory_is_served():
    (module := nn.Module()).register_buffer("scale", torch.ones(3).expand(2, 3), persistent=False)
    assert sw.torch.load_weights(module, {"scale": np.eye(2, 3, dtype="float32")}).scale.equal(
        torch.eye(2, 3)
    )


def test_a_comparison_takes_no_more_than_a_containers_memory(monkeypatch):
    monkeypatch.setattr(sw._core, "memory_bytes", lambda: 4096)
    with pytest.raises(sw.GraphError, match="load it on a machine that has as much"):
        sw.torch.load(nn.Linear(256, 256), (torch.ones(2, 256),), sw.Graph())


def test_a_dict_may_have_another_order_than_the_example_unless_that_matters():
    def by_name(features):
        doubled = {name: 2 * x for name, x in features.items()}
        return doubled | {"gap": doubled["a"] - doubled["b"]}

    example, given = ({"a": torch.ones(3), "b": torch.ones(3)},), {"b": torch.ones(3), "a": torch.zeros(3)}
    assert run(sw.torch.load(Function(by_name), example, sw.Graph())(given))["gap"].tolist() == [-2] * 3
    model = sw.torch.load(Function(lambda it: torch.stack(list(it.values()))), example, sw.Graph())
    with pytest.raises(sw.torch.UnsupportedModel, match="another order"):
        model(given)


def test_a_frozen_weight_is_not_trained_though_it_is_listed():
    (module := Ranker()).items.requires_grad_(False)
    model = sw.torch.load(module, IDS, sw.Graph())
    with sw.serial() as session:
        session.compile(updates=sw.optim.SGD(1).minimize(model(IDS).sum(), model.variables.values())).run()
        assert model.state_dict(session)["items.weight"].equal(module.items.weight)


def test_a_table_that_two_modules_share_is_not_trained_apart():
    shared, g = nn.Embedding(8, 2), sw.Graph()
    query, item = (sw.torch.load(nn.Sequential(shared, nn.Linear(2, 2)), IDS, g, prefix=it) for it in "qi")
    with pytest.raises(sw.GraphError, match="trained apart"):
        trained_by((query(IDS) * item(IDS)).sum())


def test_a_call_during_which_a_weight_was_frozen_does_not_train_it():
    model = sw.torch.load(module := Ranker(), IDS, sw.Graph())
    module.items.requires_grad_(False)
    loss = model(IDS).sum()
    module.items.requires_grad_(True)
    with pytest.raises(sw.GraphError, match="thawed"):
        trained_by(loss)
    assert "items.weight" in trained_by(model(IDS).sum())


def test_a_parameter_that_is_replaced_is_followed_unless_that_ties_it():
    model = sw.torch.load(
        module := nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2)), x := torch.ones(3, 2), sw.Graph()
    )
    module[0].weight = nn.Parameter(module[0].weight.data, requires_grad=False)
    assert trained_by(model(x).sum()) == set(model.variables) - {"0.weight"}
    module[1].weight = module[0].weight
    with pytest.raises(sw.torch.UnsupportedModel, match="tied"):
        model(x)


@pytest.mark.parametrize("assign", [False, True])
def test_a_module_from_the_meta_device_can_be_called_once_it_has_its_weights(assign):
    with torch.device("meta"):
        module = Ranker()
    model = sw.torch.load(module, IDS, sw.Graph(), reset_parameters=True)
    with sw.serial() as session:
        (module if assign else module.to_empty(device="cpu")).load_state_dict(
            model.state_dict(session), assign=assign
        )
        found = session.compile(model(IDS, training=False)).run().value
    np.testing.assert_allclose(found, module(IDS).detach(), atol=1e-5)


def test_a_tied_weight_is_not_started_afresh_under_another_name():
    def call(names):
        shared, module = nn.Linear(2, 2), nn.Sequential()
        for name in names:
            module.add_module(name, shared)
        session.compile(sw.torch.load(module, x := torch.ones(3, 2), sw.Graph())(x))

    with sw.serial() as session:
        call("ab"), call("ac")
        with pytest.raises(sw.GraphError, match=r"it is tied to 'a\."):
            call("ba")


def test_an_appended_table_keeps_its_padding_row_beside_another_of_zeroes():
    vectors = torch.randn(9, 3).index_fill(0, torch.tensor([2, 8]), 0)
    module = nn.Embedding.from_pretrained(vectors, freeze=False, padding_idx=8)
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        monday.write(sw.Graph().variable("weight", (5, 3)), 1), monday.save()
        model = sw.torch.load(
            module, torch.arange(4), sw.Graph(), init=sw.init.warm("monday", moved={"*": "append"})
        )
        assert tuesday.read(model.variables["weight"]).any(axis=1).tolist() == [True] * 8 + [False]


class Masked(nn.Linear):
    def __init__(self, device="cpu"):
        super().__init__(4, 1, device=device)
        self.register_buffer("mask", torch.arange(4.0), persistent=False)

    def forward(self, x):
        return super().forward(x * self.mask)


@pytest.mark.parametrize("mask", [[1.0, 0, 0, 1], [2.0]])
def test_a_constant_buffer_that_is_assigned_is_followed(mask):
    model = sw.torch.load(module := Masked(), x := torch.ones(3, 4), sw.Graph())
    model(x)
    module.mask = torch.tensor(mask).repeat_interleave(2)[::2]
    np.testing.assert_allclose(sw.serial().compile(model(x)).run().value, module(x).detach(), atol=1e-5)


def test_a_module_that_has_moved_to_the_meta_device_keeps_its_constants():
    model = sw.torch.load(module := Masked(), x := torch.ones(3, 4), sw.Graph())
    expected = module(x).detach()
    module.to("meta")
    np.testing.assert_allclose(sw.serial().compile(model(x)).run().value, expected, atol=1e-5)


def test_so_is_one_that_is_set_through_its_data():
    model = sw.torch.load(module := Masked(), x := torch.ones(3, 4), sw.Graph())
    for change in lambda it: setattr(it, "data", it + 1), lambda it: it.data.mul_(2):
        model(x), change(module.mask)
        np.testing.assert_allclose(sw.serial().compile(model(x)).run().value, module(x).detach(), atol=1e-5)


@pytest.mark.parametrize("device", ["meta", "cpu"])
def test_one_that_to_empty_has_replaced_must_get_its_values_back(device):
    model = sw.torch.load(module := Masked(device), x := torch.ones(3, 4), sw.Graph(), reset_parameters=True)
    module.to_empty(device="cpu").load_state_dict(model.state_dict(session := sw.serial()))
    module.mask.fill_(7)
    with pytest.raises(sw.torch.UnsupportedModel, match="to_empty"):
        model(x)
    module.mask = torch.arange(4.0)
    np.testing.assert_allclose(session.compile(model(x)).run().value, module(x).detach(), atol=1e-5)


def test_a_call_leaves_a_table_of_16_bits_the_values_that_it_has_since_been_given():
    model = sw.torch.load(
        module := nn.Embedding(9, 4, dtype=torch.bfloat16), ids := torch.arange(4), sw.Graph()
    )
    nn.init.ones_(module.float().weight)
    model(ids, training=False)
    assert module.weight.equal(torch.ones(9, 4))


def test_an_id_is_not_rounded_by_an_example_of_floats():
    module, g = Function(lambda x, time: x[:, 0].long() % 2 + time.log()), sw.Graph()
    model = sw.torch.load(module, (torch.ones(3, 2), torch.ones(3)), g)
    step = sw.serial().compile(model(g.input("x", (None, 2), "int64"), g.input("time", (None,), "int64")))
    step.run({"x": [[2**24, 0]], "time": [2**40 + 1]})
    with pytest.raises(sw.StepFailed, match="rounded in float32"):
        step.run({"x": [[2**24 + 1, 0]], "time": [1]})
