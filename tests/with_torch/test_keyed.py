"""A module's tables by key, and warm starts of a module that has changed."""

import numpy as np
import pytest
import torch
import torchrec
from torch import nn
from torchrec.models.dlrm import DLRM

import stepwise as sw

KEYS = np.array([0, 2**63 - 1, -5, 2**40, 77, 12345678901234567])
"""The padding, and then a key for each of the other rows of a plain table."""


class Ranker(nn.Module):
    def __init__(self, rows=64):
        super().__init__()
        self.items = nn.Embedding(rows, 3, padding_idx=0)
        self.bags = nn.EmbeddingBag(rows, 3, mode="mean", padding_idx=0)
        self.norm, self.top = nn.BatchNorm1d(3), nn.Linear(3, 1)

    def forward(self, item, history):
        return self.top(self.norm(self.items(item) + self.bags(history)))[:, 0]


def load(module, graph, **options):
    example = torch.tensor([1, 2, 3]), torch.tensor([[1, 2], [0, 3], [4, 4]])
    keyed = dict.fromkeys(["items.weight", "bags.weight"], sw.Keyed())
    model = sw.torch.load(module, example, graph, 2, keyed=keyed, **options)
    inputs = graph.input("item", (None,), "int64"), graph.input("history", (None, 2), "int64")
    return model, inputs


def batch(step):
    ids = np.random.default_rng(step).integers(6, size=(32, 3))
    return ids[:, 0], ids[:, 1:]


def feeds(step):
    return dict(zip(["item", "history"], (KEYS[ids] for ids in batch(step)), strict=True))


def test_a_module_trains_by_key_as_pytorch_does_by_row():
    module, session, rate = Ranker(), sw.serial(), (graph := sw.Graph()).input("rate", ())
    model, inputs = load(module, graph)
    # The second call is translated again, for the buffers that the first has changed.
    loss = sum(((model(*inputs) - 1) ** 2).mean() for _ in range(2))
    step = session.compile(loss, sw.optim.SGD(rate).minimize(loss))
    step.run(feeds(0) | {"rate": 0})
    state = model.state_dict(session)
    with pytest.raises(RuntimeError, match=r"items\.weight/keys"):
        module.load_state_dict(state)
    for name in model.keyed:
        slots = sw.nn.key_slots(state.pop(f"{name}/keys"), KEYS)
        assert slots[0] == -1 and slots[1:].min() >= 0
        state[name][:6] = state[name][slots] * torch.tensor(slots >= 0)[:, None]
    module.load_state_dict(state)
    optimizer = torch.optim.SGD(module.parameters(), 0.05)
    for number in range(1, 6):
        optimizer.zero_grad()
        expected = sum(((module(*map(torch.tensor, batch(number))) - 1) ** 2).mean() for _ in range(2))
        expected.backward()
        optimizer.step()
        assert step.run(feeds(number) | {"rate": 0.05}).value == pytest.approx(expected.item(), rel=1e-4)


def test_a_keyed_module_starts_warm_with_more_room():
    outputs = []
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        for session, rows, init in [(monday, 64, None), (tuesday, 192, sw.init.warm("monday"))]:
            model, inputs = load(Ranker(rows), sw.Graph(), init=init)
            loss = ((sw.replicate(model, 2)(*inputs) - 1) ** 2).mean()
            step = session.compile(loss, sw.optim.Adam(0.1).minimize(loss))
            if init is None:
                sw.fit(step, feeds, steps=3)
            outputs.append([step.run(feeds(number)).value for number in range(3)])
    assert outputs[0] == outputs[1]


def test_only_a_table_that_is_looked_up_can_be_keyed():
    class Tied(nn.Embedding):
        def forward(self, ids):
            return super().forward(ids) @ self.weight.T

    model = sw.torch.load(Tied(8, 2), torch.tensor([1, 2]), g := sw.Graph(), keyed={"weight": sw.Keyed()})
    with pytest.raises(sw.GraphError, match="uses the whole of 'weight'"):
        model(g.input("ids", (None,), "int64"))
    for name, message in [("weight", "embedding"), ("wieght", "no weights")]:
        with pytest.raises(sw.GraphError, match=message):
            sw.torch.load(nn.Linear(2, 2), torch.ones(2, 2), sw.Graph(), keyed={name: sw.Keyed()})


@pytest.mark.parametrize("is_keyed", [False, True])
def test_dlrm_gains_a_feature_and_keeps_its_predictions(is_keyed):
    # From some first weights every ReLU dies, and the scores then show nothing.
    torch.manual_seed(0)

    def night(names, init=None):
        configs = [torchrec.EmbeddingBagConfig(40, 8, it, feature_names=[it]) for it in names]
        ones, graph = torch.ones(2 * len(names), dtype=torch.long), sw.Graph()
        example = torch.ones(2, 1), torchrec.KeyedJaggedTensor.from_lengths_sync(list(names), ones, ones + 0)
        module = DLRM(torchrec.EmbeddingBagCollection(configs), 1, [8], [16, 1])
        keyed = {name: sw.Keyed() for name, _ in module.named_parameters() if is_keyed and "bags" in name}
        model = sw.torch.load(module, example, graph, init=init, keyed=keyed)
        ids = np.random.default_rng(0).integers(9, size=(64, 3)) * (2**50 if is_keyed else 1)
        columns = {name: graph.constant(ids[:, at]) for at, name in enumerate(names)}
        return model(graph.constant(np.ones((64, 1), "float32")), columns)[:, 0], ids[:, 0] == ids[:, 1]

    with sw.serial("monday") as monday, sw.serial() as tuesday:
        scores, labels = night("ab")
        step = monday.compile(updates=sw.optim.Adam(0.1).minimize(((scores - labels) ** 2).mean()))
        for _ in range(5):
            step.run()
        monday.save()
        with pytest.raises(sw.GraphError, match=r"(?s)\.c\.weight.*over_arch.*does not fit"):
            tuesday.compile(night("abc", sw.init.warm("monday"))[0])
        # The products of the pairs 01, 02 and 12 now lie among 01, 02, 03, 12, 13 and 23.
        moved = {"over_arch.model.0.*.weight": sw.init.columns([*range(8), 8, 9, 11])}
        wider, _ = night("abc", sw.init.warm("monday", new="*.c.weight", moved=moved))
        before = monday.compile(scores).run().value
        assert before.std() > 0
        np.testing.assert_allclose(tuesday.compile(wider).run().value, before, rtol=1e-5, atol=1e-6)


@pytest.mark.parametrize("freeze", [True, False])
def test_pretrained_vectors_are_refused_until_they_are_inserted(freeze):
    random, session, graph = np.random.default_rng(0), sw.serial(), sw.Graph()
    vectors = (random.normal(size=(1000, 3)) @ random.normal(size=(3, 8))).astype("float32")
    module = nn.Sequential(nn.Embedding.from_pretrained(torch.tensor(vectors), freeze), nn.Linear(8, 1))
    model = sw.torch.load(module, torch.arange(2), graph, keyed={"0.weight": sw.Keyed(capacity=16384)})
    scores = model(graph.constant(np.arange(1000)))
    with pytest.raises(sw.GraphError, match=r"begins with no keys.*insert"):
        session.compile(scores)
    assert model.keyed["0.weight"].counts(session).admitted == 0
    with pytest.raises(sw.GraphError, match=r"begins with no keys.*insert"):
        session.compile(scores)
    model.keyed["0.weight"].insert(session, np.arange(1000), module[0].weight.detach())
    expected = module(torch.arange(1000)).detach()
    np.testing.assert_allclose(session.compile(scores).run().value, expected, atol=1e-5)


@pytest.mark.parametrize("init", [nn.init.normal_, nn.init.uniform_, nn.init.orthogonal_, nn.init.ones_])
@pytest.mark.parametrize("shape", [(8, 2), (3, 500), (50_000, 16)])
def test_drawn_values_are_not_taken_for_trained_ones(init, shape):
    module, graph = nn.Sequential(nn.Embedding(*shape, padding_idx=0)), sw.Graph()
    init(module[0].weight)
    model = sw.torch.load(module, torch.arange(2), graph, keyed={"0.weight": sw.Keyed()})
    assert not sw.serial().compile(model(graph.constant(KEYS))).run().value.any()


@pytest.mark.parametrize("kind", [nn.Embedding, nn.EmbeddingBag])
def test_a_table_with_billions_of_rows_is_served_from_its_export(tmp_path, kind):
    def module():
        return nn.Sequential(kind(100, 8, padding_idx=3))

    keys, asked = np.arange(4, 104) * 10**15, torch.tensor([[4 * 10**15, 3], [5, 103 * 10**15], [-1, 2**62]])
    with sw.local(2, 1) as cluster, cluster.session("prod") as session:
        g, keyed = sw.Graph(), {"0.weight": sw.Keyed(capacity=2**31)}
        model = sw.torch.load(module(), torch.ones(3, 2, dtype=torch.int64), g, keyed=keyed)
        model.keyed["0.weight"].insert(session, keys, np.random.default_rng(0).normal(size=(100, 8)))
        expected = session.compile(model(g.constant(asked.numpy()))).run().value
        sw.serving.export(cluster.store, "prod", tmp_path, session.save(), weights_only=True)
        for whole in (model.state_dict, lambda it: model.save_weights(it, tmp_path / "whole.safetensors")):
            with pytest.raises(sw.GraphError, match=r"sw\.serving\.export"):
                whole(session)
    served = sw.torch.load_weights(module(), sw.serving.load(tmp_path))
    assert expected.any() and np.allclose(served(asked), expected)
