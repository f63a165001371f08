"""Modules that PyTorch itself runs on the workers train to the weights that it gives them in one process."""

import copy
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch.utils.checkpoint import checkpoint

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore")
ROWS, WIDTH = 40, 8


@pytest.fixture(scope="module")
def shared():
    """One workspace for all, since each has its own processes, and PyTorch is slow to start."""
    with sw.local(2, 2, machines=2) as cluster, cluster.session() as session, sw.serial() as serial:
        yield session, serial


@pytest.fixture
def sessions(shared):
    yield shared
    for session in shared:
        for info in session.variables():
            session.drop(info.name)


class Reverse(torch.autograd.Function):
    forward = staticmethod(lambda context, x: x.view_as(x))
    backward = staticmethod(lambda context, gradient: -gradient)


@torch.library.custom_op("lab::squash", mutates_args=())
def squash(x: torch.Tensor) -> torch.Tensor:
    return torch.from_numpy(np.tanh(x.detach().numpy()))


squash.register_autograd(
    lambda context, dy: dy * (1 - context.saved_tensors[0] ** 2),
    setup_context=lambda ctx, inputs, output: ctx.save_for_backward(output),
)


def attend(x):
    return F.scaled_dot_product_attention(x, x, x)


def padded(_, h, lengths):
    import fbgemm_gpu  # noqa: F401

    offsets = torch.ops.fbgemm.asynchronous_complete_cumsum(lengths)
    dense = torch.ops.fbgemm.jagged_to_padded_dense(h, [offsets], [int(lengths.max())])
    return torch.ops.fbgemm.dense_to_jagged(F.silu(dense @ dense.mT) @ dense, [offsets], len(h))[0]


def nested(_, h, lengths):
    histories = torch.nested.nested_tensor_from_jagged(h, F.pad(lengths.cumsum(0), (1, 0)))
    return F.gelu(histories).values()


def by_fbgemm(_, h, lengths):
    import fbgemm_gpu  # noqa: F401

    offsets, longest = torch.ops.fbgemm.asynchronous_complete_cumsum(lengths), int(lengths.max().item())
    weights = torch.ops.fbgemm.jagged_softmax(h, offsets, longest)[0]
    mixers = torch.arange(WIDTH**2).view(WIDTH, WIDTH).sin().expand(len(lengths), -1, -1).contiguous()
    mixed = torch.ops.fbgemm.jagged_dense_bmm(h * weights, offsets, mixers, longest)[0]
    if not torch.fx._symbolic_trace.is_fx_tracing():
        torch._assert(mixed.size() == h.size(), "the sizes are jagged, and equal")
    return mixed


def in_buckets(_, h, lengths):
    ends, out, h = lengths.cumsum(0), h.new_zeros(len(h) + 1, WIDTH), F.pad(h, (0, 0, 0, 1))
    for low, high in (0, 2), (2, 4):
        rows, places = ((lengths > low) & (lengths <= high)).nonzero()[:, 0], torch.arange(high)
        at = torch.where(places < lengths[rows, None], (ends - lengths)[rows, None] + places, len(h) - 1)
        x = F.embedding(at, h)
        out = out.index_add(0, at.flatten(), (F.silu(x @ x.mT) @ x).flatten(0, 1))
    return out[:-1]


def rotated(_, h, lengths):
    turn = torch.polar(torch.ones(len(h), 1), torch.arange(len(h)).float()[:, None])
    return torch.view_as_real(torch.view_as_complex(h.view(len(h), -1, 2)) * turn).flatten(1)


def in_half_precision(module, h, _):
    with torch.autocast("cpu", torch.bfloat16):
        return module.inner(h).float()


MIDDLES = {
    "autograd function": lambda _, h, lengths: Reverse.apply(h),
    "custom operation": lambda module, h, _: squash(module.squash(h)),
    "branch on values": lambda _, h, lengths: h.sin() if h[0, 0].item() > 0 else h.cos(),
    "loop over histories": lambda _, h, lengths: torch.cat([attend(it) for it in h.split(lengths.tolist())]),
    "padded attention": padded,
    "jagged softmax and product": by_fbgemm,
    "buckets by length": in_buckets,
    "nested tensors": nested,
    "complex numbers": rotated,
    "checkpoint": lambda module, h, _: checkpoint(module.inner, h, use_reentrant=False),
    "reentrant checkpoint": lambda module, h, _: checkpoint(module.inner, h, use_reentrant=True),
    "autocast": in_half_precision,
    "weight in a list": lambda module, h, _: h @ module.listed[0] + module.constant,
    "compiled": lambda module, h, _: module.compiled(h),
}


class Tower(nn.Module):
    def __init__(self, middle):
        super().__init__()
        torch.manual_seed(0)
        self.below, self.above, self.middle = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, 1), middle
        self.inner = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh())
        self.listed, self.constant = [self.inner[0].weight], torch.arange(WIDTH) / 10
        self.compiled = torch.compile(self.inner, backend="aot_eager")
        self.squash = squash
        self.below.bias.requires_grad_(False)

    def forward(self, rows, lengths):
        return {"scores": self.above(self.middle(self, self.below(rows.relu_()), lengths)).squeeze(1)}


def batches(count=6):
    draw = np.random.default_rng(0)
    for size in [6, 2, 9] * (count // 3):
        lengths = draw.integers(1, 5, size)
        yield {"ids": draw.integers(ROWS, size=lengths.sum()), "lengths": lengths}


TABLE = np.random.default_rng(1).normal(size=(ROWS, WIDTH)).astype("float32")


def train(session, module, device="cpu", replicas=2):
    g = sw.Graph()
    table = g.variable("table", TABLE.shape, init=TABLE, shards=2)
    stage = sw.torch.stage(module, (torch.ones(5, WIDTH), torch.tensor([2, 3])), g, device)
    tower = sw.replicate(lambda it: stage(table[it.values], it.lengths)["scores"], replicas)
    scores = tower(sw.Ragged(g.input("ids", (None,), "int64"), g.input("lengths", (None,), "int64")))
    loss = sw.square(scores - 1).mean()
    step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
    losses = [it.result().value for it in [step.submit(it) for it in batches()]]
    return torch.tensor(np.array(losses)), torch.tensor(session.read(table)), stage.state_dict(session)


def train_in_pytorch(module, replicas=2):
    table, losses = nn.Parameter(torch.tensor(TABLE)), []
    optimizer = torch.optim.SGD([table, *module.parameters()], 0.1)
    for batch in batches():
        lengths = torch.tensor(batch["lengths"]).tensor_split(replicas)
        ids = torch.tensor(batch["ids"]).split([int(it.sum()) for it in lengths])
        scores = torch.cat([module(table[it], own)["scores"] for it, own in zip(ids, lengths, strict=True)])
        optimizer.zero_grad()
        losses.append((scores - 1).square().mean())
        losses[-1].backward()
        optimizer.step()
    return torch.stack(losses).detach(), table.detach(), module.state_dict()


@pytest.mark.parametrize("name", MIDDLES)
def test_it_trains_to_pytorchs_weights_and_to_the_bits_of_a_serial_run(sessions, name):
    module = Tower(MIDDLES[name])
    before = copy.deepcopy(module.state_dict())
    trained, serial = (train(it, module) for it in sessions)
    torch.testing.assert_close(trained, serial, rtol=0, atol=0)
    torch.testing.assert_close(module.state_dict(), before, rtol=0, atol=0)
    torch.testing.assert_close(trained, train_in_pytorch(module))


needs_a_gpu = pytest.mark.skipif(not torch.cuda.is_available(), reason="it needs a GPU")


@pytest.fixture(scope="module", params=["serial", "cluster", "sandbox"])
def driver(request):
    """A session whose stages one process runs."""
    if request.param == "serial":
        yield sw.serial()
        return
    options = {"tls": True, "python": sys.executable} if request.param == "sandbox" else {}
    with sw.local(1, 1, compute_memory="8GiB", **options) as cluster, cluster.session() as session:
        yield session


@pytest.fixture
def empty(driver):
    yield driver
    for info in driver.variables():
        driver.drop(info.name)


def nested_attention(_, h, lengths):
    x = torch.nested.nested_tensor_from_jagged(h[:, None], F.pad(lengths.cumsum(0), (1, 0))).transpose(1, 2)
    return attend(x).transpose(1, 2).values()[:, 0]


@needs_a_gpu
@pytest.mark.parametrize(
    "name", ["autograd function", "loop over histories", "checkpoint", "weight in a list", "nested attention"]
)
def test_so_it_does_on_a_gpu(empty, name):
    own = nested_attention if name == "nested attention" else MIDDLES[name]

    def middle(module, h, lengths):
        assert h.is_cuda
        module.constant = module.constant.to(h.device)
        return own(module, h, lengths)

    trained = train(empty, Tower(middle), "cuda")
    expected = train_in_pytorch(Tower(MIDDLES.get(name, MIDDLES["loop over histories"])))
    torch.testing.assert_close(trained, expected, rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=needs_a_gpu, id="gpu")])
def test_a_parameter_stays_on_the_device_until_it_changes(empty, device):
    class Watching(nn.Linear):
        def forward(self, x):
            if x.sum() < 0:
                raise ValueError("it is negative")
            # While an old tensor is held, no new one can have its address.
            earlier, sys.held = getattr(sys, "held", []), [self.weight.data, self.bias.data]
            stays = [any(it.data_ptr() == own.data_ptr() for it in earlier) for own in sys.held]
            return super().forward(x), torch.tensor([*stays, self.weight.device.type == device])

    module, g = Watching(3, 2), sw.Graph()
    stage = sw.torch.stage(module, torch.ones(1, 3), g, device)
    step = empty.compile(stage(g.input("x", (1, 3))))

    def stays():
        y, (*found, is_there) = step.run({"x": [[1, 2, 3]]}).value
        np.testing.assert_allclose(y, module(torch.tensor([[1.0, 2, 3]]))[0].detach(), atol=1e-5)
        return is_there and found

    assert [stays(), stays()] == [[False, False], [True, True]]
    empty.compile(updates=stage.variables["bias"].add(1)).run()
    module.bias.data += 1
    assert [stays(), stays()] == [[True, False], [True, True]]
    with pytest.raises(sw.StepFailed, match="it is negative"):
        step.run({"x": [[-1, 0, 0]]})
    assert [stays(), stays()] == [[False, False], [True, True]]


def test_buffers_are_updated_with_the_weights_and_only_in_training(sessions):
    def middle(module, h, _):
        module.calls = module.calls + module.training
        return module.norm(h)

    module = Tower(middle)
    module.norm = nn.BatchNorm1d(WIDTH)
    module.register_buffer("calls", torch.tensor(0))
    trained = train(sessions[0], module, replicas=1)
    torch.testing.assert_close(trained, train_in_pytorch(module, 1))
    assert trained[2]["calls"] == 6
    example = (torch.ones(5, WIDTH), torch.tensor([2, 3]))
    stage = sw.torch.stage(module, example, sw.Graph()).eval()
    scores = sessions[0].compile(stage(*example)["scores"]).run().value
    torch.testing.assert_close(torch.tensor(scores), module.eval()(*example)["scores"].detach())
    torch.testing.assert_close(stage.state_dict(sessions[0]), trained[2])


def test_dropout_is_seeded_and_its_gradient_has_the_same_mask_even_under_a_checkpoint(sessions):
    class Dropping(nn.Module):
        def forward(self, x):
            return checkpoint(F.dropout, x, use_reentrant=False)

    def run(session):
        g = sw.Graph()
        w, stage = g.variable("w", 64, init=1), sw.torch.stage(Dropping(), torch.ones(64), g)
        y = sw.replicate(lambda: stage(w)[None], 3)()
        step = session.compile([y, sw.grad(y.sum(), w)])
        return [step.run().value for _ in range(2)]

    results = run(sessions[0])
    np.testing.assert_equal(results, run(sessions[1]))
    assert len({row.tobytes() for y, _ in results for row in y}) == 6
    assert all((y.sum(0) == gradient).all() for y, gradient in results)


def test_a_step_may_call_it_twice_and_take_two_gradients_of_one_call(sessions):
    module, g, x = nn.Sequential(nn.Linear(3, 3), nn.Tanh()), sw.Graph(), torch.randn(4, 3)
    stage = sw.torch.stage(module, x, g)
    y, theirs, weight = stage(stage(x)), module(module(x)), stage.variables["0.weight"]
    assert y.shape == (None, 3)
    expected = [
        torch.autograd.grad(it, module[0].weight, retain_graph=True)[0] for it in (theirs.sum(), theirs.max())
    ]
    for session in sessions:
        found = session.compile([sw.grad(y.sum(), weight), sw.grad(y.max(), weight)]).run().value
        torch.testing.assert_close(list(map(torch.tensor, found)), expected)


def test_it_takes_torchrecs_jagged_tensors_and_labels_that_can_have_no_gradient(sessions):
    import torchrec

    class Ranker(nn.Module):
        def __init__(self):
            super().__init__()
            self.bags = torchrec.EmbeddingBagCollection(
                [torchrec.EmbeddingBagConfig(9, 4, "t", feature_names=["a"])]
            )

        def forward(self, features, labels):
            scores = self.bags(features).values().sum(1)
            return F.binary_cross_entropy_with_logits(scores, labels, weight=labels + 1)

    module, g, labels = Ranker(), sw.Graph(), torch.tensor([1.0, 0, 1])
    ids, lengths = torch.tensor([1, 2, 8, 3]), torch.tensor([2, 0, 2])
    features = torchrec.KeyedJaggedTensor(["a"], ids, lengths=lengths)
    stage, fed = sw.torch.stage(module, (features, labels), g), g.input("labels", (None,))
    loss = stage({"a": sw.Ragged(g.constant(ids.numpy()), g.constant(lengths.numpy()))}, fed)
    found = sessions[0].compile(sw.grad(loss, stage.parameters()[0])).run({fed: labels}).value
    torch.testing.assert_close(
        torch.tensor(found), *torch.autograd.grad(module(features, labels), module.parameters())
    )
    with pytest.raises(sw.GraphError, match="no gradient for that input"):
        sw.grad(loss, fed)


def test_what_would_be_lost_in_silence_is_refused(sessions):
    def run(module, *example):
        stage = sw.torch.stage(module, example, g := sw.Graph(), prefix=type(module).__name__)
        y = [stage(*example) for _ in range(2)]
        sessions[1].compile([g.constant(0), *(it for it in y if isinstance(it, sw.Tensor))]).run()

    with pytest.raises(sw.StepFailed, match="it changed 'weight'"):
        run(nn.Embedding(9, 4, max_norm=0.1), torch.tensor([1]))
    with pytest.raises(sw.StepFailed, match="calls BatchNorm1d twice"):
        run(nn.BatchNorm1d(4), torch.randn(3, 4))
    hooked, viewed = nn.Linear(4, 4), nn.Linear(4, 4)
    hooked.weight.register_hook(torch.neg)
    viewed.turned = viewed.weight.detach().T
    for module, reason in (
        (hooked, "has a hook"),
        (viewed, "view of a weight"),
        (nn.Linear(4, 4, device="meta"), "meta"),
    ):
        with pytest.raises(sw.GraphError, match=reason):
            run(module, torch.ones(2, 4))


def test_checkpointed_layers_fit_in_a_task_that_the_plain_ones_do_not():
    class Blocks(nn.Module):
        def __init__(self, recomputes):
            super().__init__()
            self.layers, self.recomputes = nn.ModuleList(nn.Linear(8, 8) for _ in range(12)), recomputes

        def forward(self, x):
            def block(x, layer):
                return x + F.silu(layer(x) @ x.T) @ x / len(x)

            for layer in self.layers:
                x = checkpoint(block, x, layer, use_reentrant=False) if self.recomputes else block(x, layer)
            return x.square().mean()

    def step(recomputes):
        stage = sw.torch.stage(Blocks(recomputes), torch.ones(4, 8), g := sw.Graph())
        loss = stage(g.constant(np.full((4096, 8), 0.01, "float32")))
        return session.compile(loss, sw.optim.SGD().minimize(loss)).run().value

    with sw.local(1, 1, compute_memory="1GiB") as cluster, cluster.session() as session:
        assert np.isfinite(step(True))
        with pytest.raises(sw.StepFailed, match=r"its Python process.*memory"):
            step(False)


MEANINGS = """
import torch, stepwise as sw, test_stages as it
from stepwise.torch._stages import stage as _stage
add = _stage.add_stage
_stage.add_stage = lambda graph, name, code, *rest: print(code.digest) or add(graph, name, code, *rest)
torch.manual_seed = lambda _: None
for middle in it.MIDDLES.values():
    example = torch.randn(5, it.WIDTH), torch.tensor([2, 3])
    sw.torch.stage(it.Tower(middle), example, sw.Graph())(*example)
"""


def test_a_program_that_is_run_again_makes_the_same_stages_whatever_their_first_weights():
    command, folder = [sys.executable, "-c", MEANINGS], Path(__file__).parent
    first, again = (subprocess.check_output(command, cwd=folder, text=True).split() for _ in range(2))
    assert first == again and len(set(first)) == len(MIDDLES)
