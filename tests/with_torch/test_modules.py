"""A module means what it means in PyTorch, or is refused."""

import contextlib
import copy
import functools
import importlib
import os
import pickle
import re
import resource
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch
import torchrec
from idioms import Function
from modules import MODULES, trained_in_pytorch
from safetensors.torch import load_file
from torch import nn
from torch.distributed.fsdp._init_utils import _materialize_meta_module

import stepwise as sw


@pytest.fixture(autouse=True)
def _seeded():
    torch.manual_seed(0)


def run(fetch, feeds=None):
    return sw.serial().compile(fetch).run(feeds).value


def assert_same_state(actual, expected):
    assert list(actual) == list(expected)
    torch.testing.assert_close(actual, expected, rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("batch", [None, 12], ids=["varying", "fixed"])
@pytest.mark.parametrize("kind", MODULES, ids=lambda kind: kind.__name__)
def test_training_and_then_evaluation_are_pytorchs(kind, batch, tmp_path):
    module, make, g = kind(), MODULES[kind], sw.Graph()
    reference, batches = copy.deepcopy(module), [make(batch or size) for size in (12, 9, 14)]
    model = sw.torch.load(module, make(4), g, shards=2)
    x = g.input("x", (batch, *batches[0].shape[1:]), batches[0].numpy().dtype)
    loss = sw.square(sw.replicate(model, 3)(x) - 1).mean()
    with sw.serial() as session:
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        losses = [step.run({x: each}).value for each in batches]
        np.testing.assert_allclose(losses, trained_in_pytorch(reference, batches, 3), rtol=1e-5)
        predictions = session.compile(model.eval()(x)).run({x: batches[0]}).value
        np.testing.assert_allclose(predictions, reference.eval()(batches[0]).detach(), rtol=1e-4, atol=1e-5)
        assert module.training
        module.load_state_dict(model.state_dict(session), strict=True)
        assert_same_state(module.state_dict(), reference.state_dict())
        model.save_weights(session, tmp_path / "weights")
        module.load_state_dict(load_file(tmp_path / "weights"), strict=True)
        assert_same_state(module.state_dict(), reference.state_dict())


def test_two_calls_in_a_step_update_batch_norm_in_turn_and_other_steps_do_not():
    module, g = nn.BatchNorm1d(3), sw.Graph()
    model, a, b = sw.torch.load(module, torch.ones(2, 3), g), torch.randn(5, 3), torch.randn(5, 3)
    first, second, unused = (model(g.input(name, (5, 3))) for name in "abc")
    with sw.serial() as session:
        session.compile([first, second]).run({"a": a, "b": b})
        session.compile(second).run({"b": b})
        session.compile(model(g.inputs["a"], training=False)).run({"a": a})
        module(a), module(b), module(b)
        assert_same_state(model.state_dict(session), module.state_dict())
        with pytest.raises(sw.GraphError, match="updates no variable"):
            sw.fit(session.compile(unused), [{"c": a}])
        with pytest.raises(sw.StepFailed, match=r"more than 1 value|not finite"):
            session.compile(model(g.input("d", (None, 3)))).run({"d": a[:1]})


def test_a_second_call_that_would_read_a_stale_buffer_is_refused():
    g = sw.Graph()
    model = sw.torch.load(nn.utils.parametrizations.spectral_norm(nn.Linear(3, 3)), torch.ones(2, 3), g)
    x = g.input("x", (2, 3))
    with pytest.raises(sw.GraphError, match="calls it twice"):
        sw.serial().compile(model(model(x)))


def test_dropout_differs_by_step_call_node_and_replica_and_is_off_in_evaluation():
    class Twice(nn.Dropout):
        def forward(self, x):
            return torch.cat([nn.Dropout.forward(self, x), nn.Dropout.forward(self, x)])

    g = sw.Graph()
    model, ones = (
        sw.torch.load(Twice(0.25), torch.ones(2, 4000), g),
        g.constant(np.ones((2, 4000), "float32")),
    )
    with sw.serial() as session:
        step = session.compile(sw.concatenate([sw.replicate(model, 2)(ones) for _ in range(2)]))
        rows = np.concatenate([step.run().value for _ in range(2)])
        assert len({row.tobytes() for row in rows}) == 16 and set(rows.flat) == {0, np.float32(4 / 3)}
        assert np.abs(rows.mean(1) - 1).max() < 0.05
        assert np.abs(np.corrcoef(rows) - np.eye(16)).max() < 0.07
        assert (session.compile(model.eval()(ones)).run().value == 1).all()


def test_a_branch_on_a_length_is_taken_afresh_or_fails_the_step():
    class Branching(nn.Module):
        def forward(self, x):
            return x + 1 if x.size(0) > 5 else x.squeeze() - 1

    g = sw.Graph()
    model = sw.torch.load(Branching(), torch.zeros(8, 2), g)
    assert [run(model(g.constant(np.zeros((n, 2), "float32")))).sum() for n in (9, 3)] == [18, -6]
    assert model(g.input("one", (1, 2))).shape == (2,)
    y = model(g.input("x", (None, 2)))
    assert run(y, {"x": np.zeros((6, 2))}).sum() == 12
    with pytest.raises(sw.StepFailed, match="lengths"):
        run(y, {"x": np.zeros((3, 2))})


@pytest.mark.parametrize(
    ("function", "refused"),
    [
        (lambda x: x[1:] * x[:-1], set()),
        (lambda x: x[::2].sin(), set()),
        (lambda x: x[: len(x) // 2].sin(), set()),
        (lambda x: x[1:].squeeze().softmax(0).sum(), {2}),
        (lambda x: torch.where(x.max() > 2, x[1:].squeeze().softmax(0).sum(), 0), {2}),
        (lambda x: x.clamp(max=5) if len(x[1:]) == 1 else x, {2}),
    ],
)
def test_a_slice_of_a_varying_axis_may_have_one_element_unless_that_matters(function, refused):
    g = sw.Graph()
    y = sw.torch.load(Function(function), torch.ones(8, 2), g)(g.input("x", (None, 2)))
    for x in (10 * torch.rand(length, 2) for length in (2, 3, 4)):
        if len(x) in refused:
            with pytest.raises(sw.StepFailed, match="was not traced for inputs of these lengths"):
                run(y, {"x": x})
        else:
            np.testing.assert_allclose(run(y, {"x": x}), function(x), atol=1e-5)


@pytest.mark.parametrize(
    "ramp",
    [
        lambda n: torch.linspace(1, 2, n),
        lambda n: torch.linspace(0.3, -2, steps=n, device="cpu"),
        lambda n: torch.logspace(0, 1, n, 2),
    ],
)
def test_linspace_may_have_a_length_that_varies(ramp):
    g = sw.Graph()
    y = sw.torch.load(Function(lambda x: x * ramp(len(x))), torch.ones(5), g)(g.input("x", (None,)))
    for length in (5, 3, 2, 1, 0):
        np.testing.assert_allclose(run(y, {"x": np.ones(length)}), ramp(length), atol=1e-6)


def test_a_loop_over_a_varying_axis_fails_a_step_with_another_length():
    g = sw.Graph()
    y = sw.torch.load(Function(lambda x: sum(row for row in x)), torch.ones(5), g)(g.input("x", (None,)))
    assert run(y, {"x": np.ones(5)}) == 5
    with pytest.raises(sw.StepFailed, match="needs a fixed length"):
        run(y, {"x": np.ones(3)})


def test_a_modules_validation_of_its_input_fails_the_step():
    class Validating(nn.Module):
        def forward(self, x):
            assert (x >= 0).all()
            if x.max() > 9:
                raise ValueError("too large")
            return x.sqrt()

    g = sw.Graph()
    step = sw.serial().compile(sw.torch.load(Validating(), torch.ones(2), g)(g.input("x", (None,))))
    assert step.run({"x": [4, 9]}).value.tolist() == [2, 3]
    for bad in (-1, 16):
        with pytest.raises(sw.StepFailed, match=r"check at .*test_modules\.py"):
            step.run({"x": [4, bad]})


def test_state_in_plain_attributes_is_refused_and_the_module_is_left_as_it_was():
    class Counting(nn.Linear):
        def forward(self, x):
            self.calls, self.total, self.last = self.calls + 1, self.total + x.sum(), x
            return x * self.calls + self.total

    module = Counting(2, 2)
    module.calls, module.total, module.last = 0, torch.zeros(()), torch.zeros(())
    before = dict(vars(module))
    with pytest.raises(sw.torch.UnsupportedModel, match=r"changes \['calls', 'total'"):
        sw.torch.load(module, torch.ones(2), sw.Graph())
    assert all(value is before[name] for name, value in vars(module).items())


class Reversed(torch.autograd.Function):
    @staticmethod
    def forward(context, x):
        return x.clone()

    @staticmethod
    def backward(context, gradient):
        return -gradient


class Exotic(nn.Linear):
    def forward(self, x):
        y = torch.linalg.det(super().forward(x)[:, None] * x[:, :, None])
        return Reversed.apply(torch.lgamma(y)).half()


def test_a_refusal_lists_everything_with_its_module_and_line_and_builds_nothing():
    g = sw.Graph()
    with pytest.raises(sw.torch.UnsupportedModel) as refusal:
        sw.torch.load(nn.Sequential(nn.ReLU(), Exotic(3, 3)), torch.ones(2, 3), g)
    reversal, *operations = refusal.value.missing
    assert "backward of Reversed" in reversal and len(operations) == 3 and not g.variables
    line = Exotic.forward.__code__.co_firstlineno
    for item, word, below in zip(operations, ("det", "lgamma", "float16"), (1, 2, 2), strict=True):
        assert word in item and f"1 (Exotic) at {__file__}:{line + below}" in item


def test_what_would_train_differently_is_refused():
    class Decides(nn.Module):
        def forward(self, x):
            return x if x.sum() > 0 else -x

    hooked = nn.Linear(3, 3)
    hooked.weight.register_hook(lambda gradient: 2 * gradient)
    cases = {
        "test_modules.py.*may not depend on a tensor's values": (Decides(), torch.ones(2, 3)),
        "backward hook": (hooked, torch.ones(2, 3)),
        "renorm|in place": (nn.Embedding(5, 3, max_norm=1), torch.ones(2, dtype=torch.long)),
        "bfloat16": (nn.Sequential(nn.Embedding(5, 3), nn.Linear(3, 3)).bfloat16(), torch.arange(2)),
    }
    for reason, (module, example) in cases.items():
        with pytest.raises(sw.torch.UnsupportedModel, match=reason):
            sw.torch.load(module, example, sw.Graph())


def test_pytorchs_functions_say_what_to_use_instead():
    x = sw.Graph().input("x", (2, 3))
    for mistake, advice in [
        (lambda: torch.relu(x), "sw.relu"),
        (lambda: nn.Linear(3, 3)(x), "sw.torch.load"),
        (lambda: torch.cat([x, x]), "sw.torch.load"),
        (lambda: sw.onnx.load(nn.Linear(3, 3)), "sw.torch.load"),
        (lambda: sw.torch.load("model.pt", x, x.graph), "nn.Module"),
    ]:
        with pytest.raises(sw.GraphError, match=advice):
            mistake()


def jagged_features(batch=6):
    """Two features with weights, as a KeyedJaggedTensor, as inputs of a graph, and as feeds for those."""
    lengths, g = torch.randint(0, 4, (2, batch)), sw.Graph()
    values, weights = torch.randint(0, 9, (int(lengths.sum()),)), torch.rand(int(lengths.sum()))
    keyed = torchrec.KeyedJaggedTensor(["a", "b"], values, weights, lengths.flatten())
    inputs, feeds = {}, {}
    for key, part in keyed.to_dict().items():
        columns = {"ids": part.values(), "weights": part.weights(), "lengths": part.lengths()}
        made = {name: g.input(f"{key} {name}", (None,), x.numpy().dtype) for name, x in columns.items()}
        inputs[key] = tuple(sw.Ragged(made[name], made["lengths"]) for name in ("ids", "weights"))
        feeds |= {made[name]: x for name, x in columns.items()}
    return keyed, g, inputs, feeds


@pytest.mark.parametrize("pooled", [True, False])
def test_torchrecs_collections_take_jagged_and_weighted_input_and_update_only_the_rows_used(pooled):
    keyed, g, inputs, feeds = jagged_features()
    table = {"num_embeddings": 1000, "embedding_dim": 4, "name": "t", "feature_names": ["a", "b"]}
    if pooled:
        module = torchrec.EmbeddingBagCollection([torchrec.EmbeddingBagConfig(**table)], is_weighted=True)
        expected = module(keyed).to_dict()
    else:
        module = torchrec.EmbeddingCollection([torchrec.EmbeddingConfig(**table)])
        expected = {key: part.values() for key, part in module(keyed).items()}
    model = sw.torch.load(module, (keyed,), g, shards=3)
    actual = {key: y if pooled else y.values for key, y in sw.replicate(model, 2)(inputs).items()}
    (variable,), (weight,) = model.parameters(), module.parameters()
    gradient = sw.grad((actual["a"] ** 2).sum() + actual["b"].sum(), variable)
    ((expected["a"] ** 2).sum() + expected["b"].sum()).backward()
    assert variable.shards == 3 and isinstance(gradient, sw.SparseRows)
    for key, value in run(actual | {"gradient": gradient.to_dense()}, feeds).items():
        np.testing.assert_allclose(value, (expected | {"gradient": weight.grad})[key].detach(), atol=1e-6)


def test_features_can_be_reordered_weighted_by_position_and_padded():
    from torchrec.modules.feature_processor_ import PositionWeightedModuleCollection

    class Sequences(nn.Module):
        def __init__(self):
            super().__init__()
            self.by_position = PositionWeightedModuleCollection({"a": 4, "b": 4})
            nn.init.normal_(self.by_position.position_weights["b"])

        def forward(self, features):
            swapped = self.by_position(features).permute([1, 0])
            return swapped["b"].to_padded_dense_weights(2, -1) * swapped["a"].to_padded_dense(2)

    module, (keyed, g, inputs, feeds) = Sequences(), jagged_features()
    actual = run(sw.torch.load(module, (keyed,), g)(inputs), feeds)
    np.testing.assert_allclose(actual, module(keyed).detach(), atol=1e-6)


def test_a_module_may_build_its_own_keyed_jagged_tensor():
    class Wrapper(nn.Module):
        def __init__(self):
            super().__init__()
            config = torchrec.EmbeddingBagConfig(9, 4, "t", feature_names=["a", "b"])
            self.bags = torchrec.EmbeddingBagCollection([config])

        def forward(self, values, lengths):
            return self.bags(torchrec.KeyedJaggedTensor(["a", "b"], values, lengths=lengths)).values()

    module, g, (first, second) = Wrapper(), sw.Graph(), (jagged_features(n)[0] for n in (6, 9))
    model = sw.torch.load(module, (first.values(), first.lengths()), g)
    feeds = {"values": second.values(), "lengths": second.lengths()}
    pooled = model(*(g.input(name, (None,), "int64") for name in feeds))
    np.testing.assert_allclose(run(pooled, feeds), module(**feeds).detach(), atol=1e-6)


def test_a_table_of_100_gb_on_the_meta_device_loads_without_that_memory():
    from torchrec.models.dlrm import DLRM

    configs = [torchrec.EmbeddingBagConfig(400_000_000, 64, "t", feature_names=["a", "b"])]
    module = DLRM(torchrec.EmbeddingBagCollection(configs, device=torch.device("meta")), 3, [64], [8, 1])
    keyed, g, inputs, _ = jagged_features()
    before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    model = sw.torch.load(module, (torch.ones(6, 3), keyed), g, shards=80)
    sw.optim.Adagrad(0.1).minimize(sw.replicate(model, 2)(g.input("dense", (None, 3)), inputs).mean())
    assert resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before < 1 << 20
    assert max((v.size, v.shards) for v in model.parameters()) == (400_000_000 * 64, 80)


load_reset = functools.partial(sw.torch.load, reset_parameters=True)


def test_a_module_on_the_meta_device_starts_as_its_own_initialization_says():
    with torch.device("meta"):
        module = nn.Sequential(nn.Embedding(600_000, 4, padding_idx=2), nn.BatchNorm1d(4), nn.Linear(4, 400))
        module.scale = nn.Parameter(torch.ones(()))
    g, example = sw.Graph(), torch.zeros(3, dtype=torch.long, device="meta")
    with pytest.raises(sw.torch.UnsupportedModel, match="'scale' is on the meta device"):
        load_reset(module, example, g)
    model = load_reset(module, example, g, shards=2, init={"scale": 1}).eval()
    with sw.serial() as session:
        y = session.compile(model(g.constant([1, 2, 3]))).run().value
        state = model.state_dict(session)
    assert abs(state["0.weight"].std() - 1) < 0.01 and not state["0.weight"][2].any()
    assert (state["1.running_var"] == 1).all() and 0.45 < state["2.weight"].abs().max() <= 0.5
    module.load_state_dict(state, strict=True, assign=True)
    np.testing.assert_allclose(y, module.eval()(torch.tensor([1, 2, 3])).detach(), atol=1e-5)


class Adjusted(nn.Embedding):
    def __init__(self, rows, adjust):
        self.adjust = adjust
        super().__init__(rows, 4, padding_idx=0, device="meta")

    def reset_parameters(self):
        super().reset_parameters()
        self.adjust(self)


ADJUSTMENTS = {
    "truncated": lambda self: nn.init.trunc_normal_(self.weight, std=0.01),
    "orthogonal": lambda self: nn.init.orthogonal_(self.weight),
    "assigned to data": lambda self: setattr(self.weight, "data", self.weight.data / 100),
    "replaced": lambda self: setattr(self, "weight", nn.Parameter(self.weight / 100)),
    "drawn into": lambda self: torch.rand(self.weight.shape, out=self.weight.data),
    "another row": lambda self: self.weight.data.normal_()[1].zero_(),
    "padding of ones": lambda self: self.weight.data.normal_()[0].fill_(1),
}


@pytest.mark.parametrize("name", ADJUSTMENTS)
def test_a_large_table_is_refused_if_its_shards_cannot_draw_what_its_initialization_ends_with(name):
    module, ids = Adjusted(600_000, ADJUSTMENTS[name]), torch.tensor([1, 2])
    with pytest.raises(sw.torch.UnsupportedModel, match="'weight' is on the meta device"):
        load_reset(module, ids, sw.Graph())
    assert (run(load_reset(module, ids, sw.Graph(), init={"weight": 3})(ids)) == 3).all()


@pytest.mark.parametrize("padding", [0, -1])
def test_a_large_table_may_be_assigned_its_own_draw_and_count_its_padding_from_the_end(padding):
    def adjust(self):
        self.padding_idx = padding
        self.weight.data = nn.init.uniform_(self.weight.data, 2, 3)
        self._fill_padding_idx_with_zero()
        self.float()

    ids = torch.tensor([1, padding % 600_000])
    drawn, zeroed = run(load_reset(Adjusted(600_000, adjust), ids, sw.Graph())(ids))
    assert (drawn >= 2).all() and not zeroed.any()


def test_an_initialization_may_assign_to_the_data_of_a_sparse_tensor():
    def adjust(self):
        self.links = torch.eye(2).to_sparse()
        self.links.data = self.links.data * 2

    ids = torch.tensor([1, 2])
    assert run(load_reset(Adjusted(9, adjust), ids, sw.Graph())(ids)).all()


def test_a_small_table_starts_as_its_initialization_ends_unless_that_replaces_it():
    ids = torch.arange(50)
    for name in ("truncated", "assigned to data"):
        model = load_reset(Adjusted(50, ADJUSTMENTS[name]), ids, sw.Graph())
        assert 0.007 < run(model(ids)).std() < 0.013
    with pytest.raises(sw.torch.UnsupportedModel, match="'weight' is on the meta device"):
        load_reset(Adjusted(50, ADJUSTMENTS["replaced"]), ids, sw.Graph())


def test_finding_a_tables_first_values_leaves_the_real_layers_beside_it_alone():
    class Listed(nn.Module):
        def __init__(self):
            super().__init__()
            self.table, self.head = nn.Parameter(torch.empty(9, 4, device="meta")), nn.Linear(4, 2)
            self.layers = [self.head]

        def reset_parameters(self):
            nn.init.ones_(self.table)
            for layer in self.layers:
                layer.reset_parameters()
                layer.bias.data = torch.zeros(2)

        def forward(self, ids):
            return self.head(self.table[ids])

    module, ids = Listed(), torch.tensor([1, 2])
    head = copy.deepcopy(module.head)
    model = load_reset(module, ids, sw.Graph())
    assert_same_state(module.head.state_dict(), head.state_dict())
    np.testing.assert_allclose(run(model(ids)), head(torch.ones(2, 4)).detach(), atol=1e-6)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_and_those_elsewhere_in_the_module(is_replaced):
    def adjust(_):
        if is_replaced:
            head.bias = nn.Parameter(torch.rand(2))
        else:
            head.reset_parameters()

    head, ids = nn.Linear(4, 2), torch.tensor([1, 2])
    module = nn.Sequential(Adjusted(9, adjust), head)
    before = copy.deepcopy(head.state_dict())
    model = load_reset(module, ids, sw.Graph())
    assert_same_state(head.state_dict(), before)
    np.testing.assert_array_equal(run(model.variables["1.weight"]), before["weight"])


@pytest.mark.parametrize("rows", [9, 600_000])
def test_a_table_is_refused_if_its_initialization_ends_by_way_of_a_plain_list(rows):
    listed = []
    module = Adjusted(rows, lambda _: [nn.init.ones_(it) for it in listed])
    listed.append(module.weight)
    with pytest.raises(sw.torch.UnsupportedModel, match="'weight' is on the meta device"):
        load_reset(module, torch.tensor([1, 2]), sw.Graph())


@pytest.mark.parametrize("width", [3, 1100])
@pytest.mark.parametrize("name", ["spectral_norm", "weight_norm"])
def test_a_parametrized_layer_on_the_meta_device_must_be_given_its_first_values(name, width):
    parametrize = getattr(nn.utils.parametrizations, name)
    real, x = parametrize(nn.Linear(width, width)).eval(), torch.ones(2, width)
    module, state = copy.deepcopy(real).to("meta"), real.state_dict()
    with pytest.raises(sw.torch.UnsupportedModel, match=r"original0?' is on the meta device"):
        load_reset(module, x, sw.Graph())
    model = load_reset(module, x, sw.Graph(), init={key: it.numpy() for key, it in state.items()})
    np.testing.assert_allclose(run(model(x)), real(x).detach(), atol=1e-4)


def test_two_loads_of_a_module_on_the_meta_device_start_differently():
    module, x = nn.Linear(3, 3, device="meta"), torch.ones(2, 3)
    assert not np.allclose(*(run(load_reset(module, x, sw.Graph())(x)) for _ in range(2)))


def test_a_seed_decides_what_a_module_on_the_meta_device_starts_as():
    def seeded():
        torch.manual_seed(1)
        return run(load_reset(nn.Linear(3, 3, device="meta"), torch.ones(2, 3), sw.Graph())(torch.ones(2, 3)))

    np.testing.assert_array_equal(seeded(), seeded())


def test_such_a_load_draws_what_building_the_module_on_the_cpu_does():
    module, x = nn.Linear(3, 3, bias=False, device="meta"), torch.ones(2, 3)
    before = torch.get_rng_state()
    load_reset(module, x, sw.Graph())
    after = torch.get_rng_state()
    torch.set_rng_state(before)
    nn.Linear(3, 3, bias=False)
    assert torch.get_rng_state().equal(after)


class Counted(nn.Module):
    def __init__(self, device="meta"):
        super().__init__()
        self.table = nn.Embedding(600_000, 4, device=device)
        self.initialize()

    def initialize(self):
        nn.init.normal_(self.table.weight, std=0.01)

    def forward(self, ids):
        return self.table(ids)


class ThroughData(Counted):
    def initialize(self):
        self.table.weight.data.normal_(std=0.01)


def initialized_from_outside():
    table = nn.Sequential()
    table.table = nn.Embedding(600_000, 4, device="meta")
    nn.init.normal_(table.table.weight, std=0.01)
    return table


@pytest.mark.parametrize(
    "make", [Counted, ThroughData, lambda: Counted("cpu").to("meta"), initialized_from_outside]
)
def test_a_table_that_other_code_has_initialized_does_not_start_as_its_layers_default(make):
    ids = torch.arange(500)
    with pytest.raises(sw.torch.UnsupportedModel, match=r"'table.weight' is on the meta device.*init="):
        load_reset(make(), ids, sw.Graph())
    model = load_reset(make(), ids, sw.Graph(), init={"table.weight": sw.init.normal(std=0.01)})
    assert 0.009 < run(model(ids)).std() < 0.011


def initialize_through_data(layer):
    layer.weight.data.normal_(std=0.01)


def test_nor_does_one_that_the_program_initializes_through_data():
    table, ids = nn.Embedding(600_000, 4, device="meta").apply(initialize_through_data), torch.arange(500)
    with pytest.raises(sw.torch.UnsupportedModel, match=r"through .data at \S*test_modules.py:\d+.*init="):
        load_reset(table, ids, sw.Graph())
    load_reset(table, ids, sw.Graph(), init={"weight": sw.init.normal(std=0.01)})


@pytest.fixture
def initialized_earlier():
    return nn.Embedding(600_000, 4, device="meta").apply(initialize_through_data)


def test_one_with_no_sign_of_such_a_write_takes_its_default_only_on_the_programs_word(initialized_earlier):
    assert pickle.dumps(initialized_earlier) == pickle.dumps(nn.Embedding(600_000, 4, device="meta"))
    ids = torch.arange(5000)
    with pytest.raises(
        sw.torch.UnsupportedModel, match=r"\['weight'\] are on the meta.*reset_parameters=True"
    ):
        sw.torch.load(initialized_earlier, ids, sw.Graph())
    rows = run(load_reset(initialized_earlier, ids, sw.Graph())(ids))
    _materialize_meta_module(initialized_earlier, torch.device("cpu"), set(), None)
    assert rows.std() == pytest.approx(initialized_earlier.weight.std().item(), rel=0.05)


@pytest.mark.parametrize(
    ("init", "is_refused"),
    [
        ({"weight": 7}, True),
        ({"weight": 7, "bias": 0}, False),
        (lambda _, own: own, True),
        (sw.init.warm("monday"), False),
        (sw.init.warm("monday", new=["bias"]), True),
        (sw.init.warm("monday", moved={"weight": "append"}), True),
    ],
)
def test_the_word_is_needed_just_where_some_of_the_default_would_be_used(init, is_refused):
    module = pickle.loads(pickle.dumps(nn.Linear(4, 4, device="meta")))
    refusal = pytest.raises(sw.torch.UnsupportedModel, match="reset_parameters=True")
    with refusal if is_refused else contextlib.nullcontext():
        sw.torch.load(module, torch.ones(2, 4), sw.Graph(), init=init)


@pytest.mark.filterwarnings("ignore:.*deprecated")
@pytest.mark.parametrize("home", ["torchrec.optim", "torch.distributed.optim"])
def test_an_optimizer_in_the_backward_pass_is_refused_by_name(home):
    found = vars(importlib.import_module(f"{home}.apply_optimizer_in_backward"))
    module = nn.EmbeddingBag(9, 4)
    apply = found.get("apply_optimizer_in_backward") or found["_apply_optimizer_in_backward"]
    apply(torch.optim.SGD, module.parameters(), {"lr": 0.1})
    with pytest.raises(
        sw.torch.UnsupportedModel, match=r"apply_optimizer_in_backward.*leave that call out"
    ) as refusal:
        sw.torch.load(module, torch.ones(2, 3, dtype=torch.long), sw.Graph())
    assert len(refusal.value.missing) == 1


def test_a_night_of_failures_ends_with_the_same_bits_dropout_and_batch_norm_included():
    module = nn.Sequential(nn.EmbeddingBag(50, 4), nn.BatchNorm1d(4), nn.Dropout(0.3), nn.Linear(4, 1))

    def train(session, **options):
        g = sw.Graph()
        model = sw.torch.load(module, torch.zeros(4, 3, dtype=torch.long), g, shards=2)
        loss = sw.square(sw.replicate(model, 3)(g.input("ids", (24, 3), "int64")) - 1).mean()
        step = session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss))
        batches = [{"ids": np.random.default_rng(index).integers(50, size=(24, 3))} for index in range(300)]
        report = sw.fit(step, batches, save_every=70, **options)
        return report, {key: x.numpy().tobytes() for key, x in model.state_dict(session).items()}

    with sw.local(2, 3, machines=3, masters=3) as cluster, cluster.session() as session:
        victims = {
            50: lambda: cluster.nodes("compute")[0],
            120: lambda: cluster.nodes("parameter")[0],
            200: cluster.leader,
        }
        report, state = train(
            session, on_result=lambda at, _: at in victims and os.kill(victims.pop(at)().pid, signal.SIGKILL)
        )
    assert not victims and report.lost_steps > 0 and state == train(sw.serial())[1]


def test_the_example_of_a_week(tmp_path):
    example = Path(__file__).parents[2] / "examples" / "nightly" / "nights.py"
    command = [sys.executable, "-W", "error::UserWarning", example, tmp_path]
    told = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    nights = re.findall(r"prod, day-(\S+): (\d+) steps, (\d+) run again", told)
    assert [(day, int(steps), int(again) > 0) for day, steps, again in nights] == [
        (day, 118, day == "6") for day in ("1", "2", "3", "4", "4-mended", "5", "6", "7")
    ]
