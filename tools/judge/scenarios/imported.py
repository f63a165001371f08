"""PyTorch and ONNX models, held to PyTorch while the leader changes and shards are lost.

Only this scenario needs PyTorch, so it is run with the Python that `scripts/check-torch` installs.
"""

import copy
import functools
import warnings
from collections.abc import Callable, Iterator

import numpy as np

import stepwise as sw
from harness import inject

from .stage import BOTH, Stage, acknowledging

RATE, IDS, WIDTH = 0.05, 13, 4


def modules() -> Iterator[tuple[str, object]]:
    """Each takes ids and numbers, and does one thing of its own to what lies between its layers."""
    import torch
    from torch import nn

    def count_in_a_list(it: nn.Module, h: torch.Tensor) -> torch.Tensor:
        it.calls[0] += 1
        return h * it.calls[0]

    def average(it: nn.Module, h: torch.Tensor) -> torch.Tensor:
        it.mean = 0.5 * it.mean + 0.5 * h.detach().mean(0)
        return h - it.mean

    idioms: dict[str, Callable] = {
        "plain": lambda it, h: torch.tanh(h),
        "layer_norm": lambda it, h: it.norm(h),
        "attention": lambda it, h: it.attention(h[None], h[None], h[None])[0][0],
        "recurrent": lambda it, h: it.gru(h[:, None])[0][:, 0],
        "detached": lambda it, h: h * h.detach().sigmoid(),
        "tied": lambda it, h: h @ it.items.weight.T @ it.items.weight / IDS,
        "masked": lambda it, h: h.masked_fill(h < 0, -30).softmax(1),
        "in_place": lambda it, h: h.clone().index_fill_(1, torch.tensor([1]), 0).mul_(2),
        "assigned_buffer": average,
        "unsaved_buffer": lambda it, h: h * it.unsaved.add_(1).clone(),
        "count_in_a_list": count_in_a_list,
        "bare_squeeze": lambda it, h: h + h.squeeze().softmax(0).max(),
        "length_of_a_slice": lambda it, h: h / h[:2].size(0),
    }

    class Ranker(nn.Module):
        def __init__(self, idiom: Callable) -> None:
            super().__init__()
            self.items, self.idiom, self.calls = nn.Embedding(IDS, WIDTH, padding_idx=0), idiom, [0]
            self.numbers, self.head, self.norm = nn.Linear(3, WIDTH), nn.Linear(WIDTH, 1), nn.LayerNorm(WIDTH)
            self.attention, self.gru = nn.MultiheadAttention(WIDTH, 2, batch_first=True), nn.GRU(WIDTH, WIDTH)
            self.register_buffer("mean", torch.zeros(WIDTH))
            self.register_buffer("unsaved", torch.zeros(()), persistent=False)

        def forward(self, ids: torch.Tensor, numbers: torch.Tensor) -> torch.Tensor:
            return self.head(self.idiom(self, self.items(ids) + self.numbers(numbers)))[:, 0]

    return ((name, Ranker(idiom).double()) for name, idiom in idioms.items())


def from_pytorch(site: Stage, name: str, module: object, example: tuple, g: sw.Graph) -> Callable:
    return sw.torch.load(module, example, g, shards=site.rng.randint(1, 3))


def from_onnx(site: Stage, name: str, module: object, example: tuple, g: sw.Graph) -> Callable:
    import torch

    path, batch = site.folder / f"{name}.onnx", {0: torch.export.Dim.DYNAMIC}
    torch.onnx.export(module, example, path, dynamic_shapes=(batch, batch), optimize=False, verbose=False)
    return sw.onnx.load(path, g, shards=site.rng.randint(1, 3), trainable=True)


def train(site: Stage, name: str, module: object, load: Callable, rng: np.random.Generator) -> None:
    """Each loss depends on all earlier gradients and buffers. A refusal or a warning ends the comparison."""
    import torch

    def draw(length: int) -> tuple[np.ndarray, np.ndarray]:
        return rng.integers(0, IDS, length), rng.normal(size=(length, 3))

    g, original = sw.Graph(), copy.deepcopy(module)
    optimizer = torch.optim.SGD(original.parameters(), RATE)
    with site.cluster.session(name, user="grace") as session, warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        try:
            model = load(site, name, module, tuple(map(torch.tensor, draw(5))), g)
            loss = sw.square(
                model(g.input("ids", (None,), "int64"), g.input("x", (None, 3), "float64"))
            ).mean()
            step = session.compile(loss, sw.optim.SGD(RATE).minimize(loss))
            if any("calls" in str(it.message) for it in warned):
                raise sw.GraphError("it warned of the counter")
            for turn, length in enumerate([5, 3, 7, 2, 1, 4]):
                ids, numbers = draw(length)
                run = functools.partial(step.run, {"ids": ids, "x": numbers}, key=f"turn-{turn}")
                fetched = acknowledging(session, run).value
                optimizer.zero_grad()
                (wanted := original(torch.tensor(ids), torch.tensor(numbers)).square().mean()).backward()
                optimizer.step()
                is_close = np.isclose(fetched, wanted.item(), rtol=1e-6)
                site.expect("imported", is_close, f"{name}, turn {turn}: {fetched} for {wanted.item()}")
                if not is_close:
                    return
                if turn == 2:
                    session.save(progress=False)
                    strike(site)
        except (sw.GraphError, sw.StepFailed) as refusal:
            site.record.note("refusal", name=name, why=str(refusal)[:300])
            site.expect("imported", "plain" not in name, f"{name} was refused: {refusal}")


def strike(site: Stage) -> None:
    if site.rng.random() < 0.5:
        return site.elect()
    with site.phase("a machine is lost", may_lose=BOTH[:1]):
        inject.kill([site.rng.choice(site.cluster.machines)])()


def imported_models(site: Stage) -> None:
    import torch

    torch.manual_seed(site.seed)
    torch.set_num_threads(1)
    rng = np.random.default_rng(site.seed)
    with site.training():
        for name, module in modules():
            train(site, f"pytorch-{name}", module, from_pytorch, rng)
        for name, module in modules():
            if name in ("plain", "layer_norm", "detached", "tied", "masked"):
                train(site, f"onnx-{name}", module, from_onnx, rng)


SCENARIOS = [imported_models]
