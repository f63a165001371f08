"""What a module keeps outside its weights, and what a program arranges around it, is honoured or refused."""

import copy

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore")
BATCHES = torch.randn(4, 8, 4, generator=torch.Generator().manual_seed(0))


@pytest.fixture(scope="module")
def shared():
    with sw.serial() as session:
        yield session


@pytest.fixture
def session(shared):
    yield shared
    for info in shared.variables():
        shared.drop(info.name)


def staged(session, module, replicas=2):
    g = sw.Graph()
    stage, x = sw.torch.stage(module, (BATCHES[0],), g), g.input("x", (None, 4))
    loss = sw.replicate(lambda x: ((stage(x) - 1) ** 2).mean(axis=1), replicas)(x).mean()
    step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
    for batch in BATCHES:
        step.run({x: batch.numpy()})
    return dict(stage.state_dict(session))


def as_with_ddp(module, replicas=2):
    """Each replica has a copy of the module, and the first one's buffers."""
    twins = [copy.deepcopy(module) for _ in range(replicas)]
    for batch in BATCHES:
        for twin in twins[1:]:
            twin.load_state_dict(twins[0].state_dict())
        for twin, share in zip(twins, batch.chunk(replicas), strict=True):
            twin.zero_grad()
            (((twin(share).float() - 1) ** 2).mean() / replicas).backward()
        for name, weight in twins[0].named_parameters():
            weight.data -= 0.1 * sum(it.get_parameter(name).grad for it in twins)
    return dict(twins[0].state_dict())


class Layers(nn.Module):
    """Runs `first` and then two layers, which may use what that has left."""

    def __init__(self, first=lambda self, x: None, between=torch.tanh, is_checkpointed=False):
        torch.manual_seed(0)
        super().__init__()
        self.a, self.b = nn.Linear(4, 4), nn.Linear(4, 4)
        self.first, self.between, self.is_checkpointed = first, between, is_checkpointed
        self.mask, self.count, self.notes, self.plain = 1, 0, {}, torch.zeros(4)
        self.draws = np.random.default_rng(0)
        self.register_buffer("scale", torch.ones(4))
        self.register_buffer("centre", None)

    def layers(self, x):
        x = x if self.centre is None else x - self.centre
        return self.b(self.between(self.a(x) * self.scale * self.mask * self.notes.get("mask", 1)))

    def forward(self, x):
        self.first(self, x)
        return checkpoint(self.layers, x, use_reentrant=False) if self.is_checkpointed else self.layers(x)


@torch.compile(backend="eager")
def compiled(x):
    return x * x


@torch.jit.script
def scripted(x):
    return x * x


@torch.library.custom_op("own::square", mutates_args=())
def square(x: torch.Tensor) -> torch.Tensor:
    return x * x


square.register_autograd(
    lambda context, dy: 2 * dy * context.saved_tensors[0],
    setup_context=lambda ctx, inputs, output: ctx.save_for_backward(inputs[0]),
)


def with_attribute():
    module = Layers()
    module.a.bias._no_weight_decay = True
    return module


HONOURED = {
    "a mask on the module": lambda: Layers(lambda m, x: setattr(m, "mask", x > 0), is_checkpointed=True),
    "a mask in a dict": lambda: Layers(lambda m, x: m.notes.update(mask=x > 0), is_checkpointed=True),
    "a buffer's new data": lambda: Layers(lambda m, x: setattr(m.scale, "data", m.scale / 2 + x.mean(0))),
    "a new buffer": lambda: Layers(
        lambda m, x: setattr(m, "scale", m.scale / 2 + x.mean(0)), is_checkpointed=True
    ),
    "a cache of a constant": lambda: Layers(lambda m, x: m.notes.setdefault("mask", torch.arange(4))),
    "a clamp that changes nothing": lambda: Layers(lambda m, x: m.a.weight.data.clamp_(-9, 9)),
    "an attribute of a parameter": with_attribute,
    "a compiled function": lambda: Layers(between=lambda x: compiled(x)),
    "a scripted function": lambda: Layers(between=lambda x: scripted(x)),
    "an operation by its name": lambda: Layers(between=lambda x: torch.ops.own.square(x)),
}


@pytest.mark.parametrize("name", HONOURED)
def test_it_has_pytorchs_weights(session, name):
    torch.testing.assert_close(staged(session, HONOURED[name]()), as_with_ddp(HONOURED[name]()))


class Noting(Layers):
    def forward(self, x):
        y = self.layers(x)
        y.register_hook(lambda dy: self.first(self, dy) or None)
        return y


REFUSED = {
    "'count' would depend on an earlier": Layers(lambda m, x: setattr(m, "count", m.count + 1)),
    "'notes' would depend on an earlier": Layers(lambda m, x: m.notes.update({len(m.notes): 0})),
    "'draws' would depend on an earlier": Layers(lambda m, x: m.draws.random()),
    "results would depend on an earlier": Layers(
        lambda m, x: m.centre is None and setattr(m, "centre", x.mean(0))
    ),
    "it changed 'a.weight'": Layers(lambda m, x: m.a.weight.data.clamp_(-0.1, 0.1)),
    "it changed 'b.weight'": Layers(lambda m, x: setattr(m.b.weight, "data", m.b.weight.data.abs())),
    "it changed 'b.bias'": Layers(lambda m, x: setattr(m.b, "bias", nn.Parameter(x[0]))),
    "it changed 'a tensor of shape": Layers(lambda m, x: m.plain.data.add_(1)),
    "backward pass changed 'scale'": Noting(lambda m, dy: m.scale.data.add_(dy.norm()) is None),
    "backward pass changed 'mask'": Noting(lambda m, dy: setattr(m, "mask", dy.norm())),
}


@pytest.mark.parametrize("reason", REFUSED)
def test_what_would_not_reach_the_next_step_is_refused(session, reason):
    with pytest.raises((sw.GraphError, sw.StepFailed), match=reason):
        staged(session, REFUSED[reason])


@pytest.mark.parametrize("cache", [lambda m: m.notes, vars])
def test_an_evaluation_with_a_cache_of_the_weights_sees_the_present_ones(session, cache):
    class Cached(Layers):
        def forward(self, x):
            weight = self.a.weight.tanh()
            return x @ (weight if self.training else cache(self).setdefault("weight", weight))

    g = sw.Graph()
    stage, x = sw.torch.stage(Cached(), (BATCHES[0],), g), g.constant(BATCHES[0].numpy())
    loss = ((stage(x) - 1) ** 2).mean()
    train = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
    score = session.compile(((stage(x, training=False) - 1) ** 2).mean())
    scores, losses = zip(*((score.run().value, train.run().value) for _ in range(3)), strict=True)
    assert scores == losses and len(set(map(float, losses))) == 3


@pytest.mark.parametrize("owner", [nn.GELU, nn.functional])
def test_a_patch_of_a_library_goes_along_for_that_stage_alone(session, monkeypatch, owner):
    module, g = nn.Sequential(nn.Linear(4, 4), nn.GELU()), sw.Graph()
    stage, x = sw.torch.stage(module, (BATCHES[0],), g), g.constant(BATCHES[0].numpy())
    with monkeypatch.context() as patch:
        patch.setattr(owner, "forward" if owner is nn.GELU else "gelu", lambda *x, **_: x[-1].sin())
        patched = stage(x), module(BATCHES[0])
    for y, wanted in patched, (stage(x), module(BATCHES[0])):
        np.testing.assert_allclose(session.compile(y).run().value, wanted.detach(), atol=1e-6)


def test_a_call_under_autocast_runs_under_it(session):
    module, g = Layers(), sw.Graph()
    with torch.autocast("cpu"):
        y = sw.torch.stage(module, (BATCHES[0],), g)(g.constant(BATCHES[0].numpy()))
        wanted = module(BATCHES[0])
    assert wanted.dtype == torch.bfloat16
    np.testing.assert_array_equal(session.compile(y).run().value, wanted.float().detach())


class Heads(Layers):
    def forward(self, x, other):
        return self.a(x) if x.sum() > 0 else self.b(x), self.b(other)


def heads(session, x):
    module, g = Heads(), sw.Graph()
    stage, other = sw.torch.stage(module, (torch.ones(2, 4),) * 2, g), g.variable("other", (2, 4), init=1)
    loss = (stage(g.constant(x), other)[0] ** 2).mean()
    sw.fit(session.compile(loss, sw.optim.AdamW(0.1, weight_decay=0.1).minimize(loss)), 3)
    return module, stage.state_dict(session), session.read(other)


def test_what_only_an_unused_result_depends_on_is_not_decayed(session):
    module, trained, other = heads(session, np.ones((2, 4), "float32"))
    assert torch.equal(trained["b.weight"], module.b.weight) and (other == 1).all()
    assert not torch.equal(trained["a.weight"], module.a.weight)


def test_a_gradient_that_the_example_did_not_show_is_not_dropped(session):
    with pytest.raises(sw.StepFailed, match=r"results \[0\] depend on 'b.weight'"):
        heads(session, -np.ones((2, 4), "float32"))


def test_an_axis_that_was_taken_for_fixed_says_how_to_free_it(session):
    class Padded(Layers):
        def forward(self, x, longest):
            return self.a(x)[:, None].expand(-1, int(longest), -1)

    def shape(example):
        g = sw.Graph()
        stage = sw.torch.stage(Padded(), (torch.ones(2, 4), torch.tensor(example)), g)
        return session.compile(stage(g.constant(np.ones((2, 4), "float32")), g.constant(3))).run().value.shape

    with pytest.raises(sw.StepFailed, match="give an example in which"):
        shape(4)
    assert shape(5) == (2, 3, 4)
