"""What modules do with TorchRec's jagged tensors and layers, beyond passing them to a collection."""

import copy

import numpy as np
import pytest
import torch
import torchrec
from idioms import run
from torch import nn
from torchrec.modules.feature_processor_ import PositionWeightedModule
from torchrec.modules.fp_embedding_modules import FeatureProcessedEmbeddingBagCollection

import stepwise as sw
from stepwise.torch._capture.arguments import Edits

pytestmark = pytest.mark.filterwarnings("ignore")
KEYS = ["a", "b"]


def bags(rows=50):
    tables = [torchrec.EmbeddingBagConfig(rows, 4, key, feature_names=[key]) for key in KEYS]
    return torchrec.EmbeddingBagCollection(tables, is_weighted=True)


class Ranker(nn.Module):
    def __init__(self, before, after=lambda features: 0, collection=bags):
        super().__init__()
        torch.manual_seed(0)
        self.bags, self.before, self.after = collection(), before, after

    def forward(self, features):
        made = self.before(features)
        is_new = isinstance(made, torchrec.KeyedJaggedTensor)
        return self.bags(made if is_new else features).values().sum(1) + self.after(features)


def batch(size, by_offsets=False):
    """As TorchRec takes it, and as feeds."""
    generator = torch.Generator().manual_seed(size)
    lengths = torch.randint(1, 4, (2 * size,), generator=generator)
    ids = torch.randint(50, (int(lengths.sum()),), generator=generator)
    made = torchrec.KeyedJaggedTensor(KEYS, ids, torch.rand(len(ids), generator=generator), lengths)
    feeds = {
        f"{key} {name}": getattr(part, name)().clone()
        for key, part in copy.copy(made).to_dict().items()
        for name in ("values", "weights", "lengths")
    }
    if by_offsets:
        made = torchrec.KeyedJaggedTensor(KEYS, ids, made.weights(), offsets=made.offsets())
    return made, feeds


def assert_trains_as_in_pytorch(module, by_offsets=False):
    g, reference = sw.Graph(), copy.deepcopy(module)
    model = sw.torch.load(module, (batch(6, by_offsets)[0],), g, shards=2)
    x = {name: g.input(name, (None,), it.numpy().dtype) for name, it in batch(6)[1].items()}
    features = {
        key: tuple(sw.Ragged(x[f"{key} {it}"], x[f"{key} lengths"]) for it in ("values", "weights"))
        for key in KEYS
    }
    loss, optimizer = sw.square(model(features) - 1).mean(), torch.optim.SGD(reference.parameters(), 0.1)
    with sw.serial() as session:
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        for size in 9, 6, 1, 14:
            keyed, feeds = batch(size, by_offsets)
            optimizer.zero_grad()
            (expected := (reference(keyed) - 1).square().mean()).backward()
            optimizer.step()
            np.testing.assert_allclose(step.run(feeds).value, expected.item(), rtol=1e-5)
        torch.testing.assert_close(model.state_dict(session), reference.state_dict())


def send_rare_ids_to_row_0(features):
    ids = features.values()
    ids[ids >= 40] = 0


EDITS = {
    "ids under a mask": send_rare_ids_to_row_0,
    "ids through data": lambda it: it.values().data.remainder_(7),
    "one feature's ids": lambda it: it["b"].values().clamp_(max=9),
    "each of its dict": lambda it: [each.values().remainder_(7) for each in it.to_dict().values()],
    "weights": lambda it: it.weights().mul_(3),
    "ids assigned": lambda it: setattr(it, "_values", it.values() % 7),
    "weights assigned": lambda it: setattr(it, "_weights", it.weights().square()),
    "lengths": lambda it: it.lengths().copy_(it.lengths().flip(0)),
    "keys": lambda it: it.keys().reverse(),
}


@pytest.mark.parametrize("name", EDITS)
def test_an_edit_of_a_keyed_jagged_tensor_reaches_its_features(name):
    assert_trains_as_in_pytorch(Ranker(EDITS[name]))


def test_an_edit_of_a_feature_reaches_the_whole():
    edit, total = lambda it: it.to_dict()["a"].weights().zero_(), lambda it: it.weights().sum() / 10
    assert_trains_as_in_pytorch(Ranker(edit, total))


@pytest.mark.parametrize("by_offsets", [False, True])
def test_an_edit_of_offsets_counts_if_the_tensor_was_made_from_those(by_offsets):
    assert_trains_as_in_pytorch(Ranker(lambda it: it.offsets()[1:2].sub_(1)), by_offsets)


def test_an_edit_of_a_jagged_tensors_lengths_reaches_its_offsets():
    class Shortened(nn.Module):
        def forward(self, history):
            history.lengths().clamp_(max=1)
            return history.offsets()

    g, example = sw.Graph(), torchrec.JaggedTensor(torch.arange(5), lengths=torch.tensor([2, 3]))
    model = sw.torch.load(Shortened(), (example,), g)
    assert run(model(sw.Ragged(g.constant([1, 2, 3, 4]), g.constant([3, 0, 1])))).tolist() == [0, 1, 1, 2]
    assert example.lengths().tolist() == [2, 3] and example.offsets_or_none() is None


def test_the_comparison_does_not_share_the_shortcut_that_an_edit_would_spoil(monkeypatch):
    monkeypatch.setattr(Edits, "less_ready", lambda _: None)
    with pytest.raises(sw.torch.UnsupportedModel, match="differs from PyTorch's"):
        sw.torch.load(Ranker(send_rare_ids_to_row_0), (batch(6)[0],), sw.Graph())


REBUILDS = {
    "synchronized": torchrec.KeyedJaggedTensor.from_offsets_sync,
    "lazy": lambda keys, ids, offsets, weights: torchrec.KeyedJaggedTensor(keys, ids, weights, None, offsets),
}


@pytest.mark.parametrize("name", REBUILDS)
def test_one_that_is_made_again_from_offsets_takes_any_batch(name):
    assert_trains_as_in_pytorch(
        Ranker(lambda it: REBUILDS[name](KEYS, it.values() % 7, it.offsets(), it.weights()))
    )


def test_weights_by_position_are_trained():
    def processed():
        return FeatureProcessedEmbeddingBagCollection(
            bags(), {key: PositionWeightedModule(3) for key in KEYS}
        )

    assert_trains_as_in_pytorch(Ranker(lambda _: None, collection=processed))


def test_a_module_is_told_that_fx_is_not_tracing_it():
    from torch.fx._symbolic_trace import is_fx_symbolic_tracing

    assert_trains_as_in_pytorch(Ranker(lambda _: None, lambda _: 9 if is_fx_symbolic_tracing() else 1))


@pytest.mark.parametrize(
    ("strides", "inverse"), [([1, 3], [[0, 0, 0], [0, 1, 2]]), ([2, 2], [[0, 0, 1], [0, 1, 1]])]
)
def test_a_batch_size_for_each_key_is_refused_with_a_remedy(strides, inverse):
    example = torchrec.KeyedJaggedTensor(
        KEYS,
        torch.arange(4),
        torch.ones(4),
        torch.ones(4, dtype=torch.long),
        stride_per_key_per_rank=[[it] for it in strides],
        inverse_indices=(KEYS, torch.tensor(inverse)),
    )
    with pytest.raises(sw.GraphError, match="Give each example its own ids"):
        sw.torch.load(bags(), (example,), sw.Graph())


@pytest.mark.parametrize("rows", [1000, 600_000])
def test_a_table_for_sequences_on_the_meta_device_starts_as_its_configuration_says(rows):
    config = torchrec.EmbeddingConfig(rows, 4, "t", feature_names=KEYS, weight_init_min=2, weight_init_max=3)
    module = torchrec.EmbeddingCollection([config], device=torch.device("meta"))
    first = run(sw.torch.load(module, (batch(6)[0],), sw.Graph()).variables["embeddings.t.weight"][:1000])
    assert 2 <= first.min() < 2.01 and 2.99 < first.max() <= 3
    nn.init.normal_(module.embeddings["t"].weight)
    with pytest.raises(sw.torch.UnsupportedModel, match="nothing says what it starts as"):
        sw.torch.load(module, (batch(6)[0],), sw.Graph())
