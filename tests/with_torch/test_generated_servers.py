"""A served module predicts what it did in training, however it looks its tables up and is exported."""

import copy
import pickle
import random

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional as F

import stepwise as sw

LOOKUPS = {
    "layer": lambda m, ids: m.items(ids[:, 0]),
    "bag": lambda m, ids: m.history(ids),
    "functional": lambda m, ids: F.embedding(ids, m.items.weight).mean(1),
    "functional bag": lambda m, ids: F.embedding_bag(ids, m.items.weight, mode="mean", padding_idx=1),
    "weighted bag": lambda m, ids: F.embedding_bag(
        ids, m.items.weight, mode="sum", per_sample_weights=ids % 3 / 2
    ),
    "index": lambda m, ids: m.items.weight[ids].sum(1),
    "index of a view": lambda m, ids: m.items.weight[:][ids[:, 1], :],
    "index_select": lambda m, ids: m.history.weight.index_select(0, ids[:, 2]),
    "mask": lambda m, ids: m.items(ids).sum(1) / (1 + (ids != (m.items.padding_idx or 0)).sum(1, True)),
    "remainder": lambda m, ids: m.items(ids[:, 1] % m.items.num_embeddings + ids[:, 2] % len(m.items.weight)),
}
KEYS = np.array([0, 1, 2, 7, -1, -9, 2**32 + 7, 2**40, 2**62 + 1, -(2**63), 31, 2**33])


class Generated(nn.Module):
    def __init__(self, seed):
        super().__init__()
        draw = random.Random(seed)
        self.items = nn.Embedding(32, 3, padding_idx=draw.choice([None, 0, 1]))
        mode, padding = draw.choice(["sum", "mean", "max"]), draw.choice([None, 0])
        self.history = nn.EmbeddingBag(32, 3, mode=mode, padding_idx=padding)
        self.tables = ["items.weight", "history.weight"]
        if draw.random() < 0.5:
            self.history.weight, self.tables = self.items.weight, [draw.choice(self.tables)]
        self.head, self.spare = nn.Linear(3, 1), draw.choice([None, nn.Linear(3, 1)])
        self.register_buffer("mean", torch.zeros(3), persistent=draw.random() < 0.5)
        self.lookups = [list(LOOKUPS)[seed % len(LOOKUPS)], *draw.sample(list(LOOKUPS), 2)]

    def forward(self, ids):
        x = sum(LOOKUPS[name](self, ids) for name in self.lookups)
        if self.training:
            self.mean.mul_(0.5).add_(x.detach().mean(0))
        return self.head(x - self.mean)


@pytest.fixture(scope="module")
def store_cluster():
    with sw.local(2, 1) as cluster:
        yield cluster


@pytest.mark.parametrize("seed", range(30))
def test_a_server_predicts_as_the_cluster_does(store_cluster, tmp_path, seed):
    torch.manual_seed(seed)
    draw, module, g = random.Random(-seed - 1), Generated(seed), sw.Graph()
    example = torch.ones(2, 3, dtype=draw.choice([torch.int32, torch.int64]))
    keyed, prefix = (
        dict.fromkeys(module.tables, sw.Keyed(capacity=draw.choice([None, 128]))),
        draw.choice(["", "a/"]),
    )
    model, ids = (
        sw.torch.load(module, example, g, 2, keyed=keyed, prefix=prefix),
        g.input("ids", (None, 3), "int64"),
    )
    batches = [np.random.default_rng(seed).choice(keys, (40, 3)) for keys in (KEYS[:-2], KEYS)]
    with store_cluster.session(name := f"served-{seed}") as session:
        step = session.compile(updates=sw.optim.Adagrad(0.1).minimize(sw.square(model(ids) - 1).mean()))
        sw.fit(step, [{"ids": batches[0]}] * 3)
        expected = session.compile(model(ids, training=False)).run({"ids": batches[1]}).value
        choices = [{"weights_only": True}, {"variables": ["*.weight", "*.bias", "*mean"]}]
        if choice := draw.choice(choices + [None] * ("mean" in module.state_dict())):
            sw.serving.export(store_cluster.store, name, tmp_path, **choice)
            server = sw.torch.load_weights(Generated(seed), sw.serving.load(tmp_path), prefix=prefix)
        else:
            server = sw.torch.load_weights(Generated(seed), model.state_dict(session))
    server.eval()
    for it in (
        server,
        copy.deepcopy(server),
        pickle.loads(pickle.dumps(server)).double().float().share_memory(),
    ):
        for mode in torch.enable_grad, torch.inference_mode:
            with mode():
                np.testing.assert_allclose(it(torch.tensor(batches[1])).detach(), expected, atol=1e-5)


def test_an_unseeded_module_with_a_table_by_key_is_the_same_work():
    with sw.serial() as session:
        for _ in range(2):
            model = sw.torch.load(
                nn.Embedding(8, 2), torch.arange(2), g := sw.Graph(), keyed={"weight": sw.Keyed()}
            )
            loss = model(g.constant(KEYS)).sum()
            assert session.compile(updates=sw.optim.SGD().minimize(loss)).run(key="first").step == 1


def test_new_takes_names_with_their_prefix():
    with sw.serial("monday") as monday, sw.serial() as tuesday:
        for session, init in (monday, {"bias": 5}), (tuesday, sw.init.warm("monday", new="a/bias")):
            model = sw.torch.load(nn.Linear(2, 1), torch.ones(2, 2), sw.Graph(), prefix="a/", init=init)
            assert (model.state_dict(session)["bias"] == 5) == (session is monday)
            session.save()


class Shifted(nn.EmbeddingBag):
    def forward(self, ids):
        return (
            super().forward(ids)
            + F.embedding(ids[:, 0], self.weight)
            + self.weight[ids[:, 1]]
            + self.weight.new_ones(2)
        )


@pytest.mark.parametrize("backend", ["eager", "aot_eager", "inductor"])
def test_a_server_may_be_compiled_and_make_tensors_like_its_table(backend):
    module, g, keys = Shifted(32, 2, padding_idx=0), sw.Graph(), KEYS.reshape(4, 3)
    model, session = (
        sw.torch.load(module, torch.ones(2, 3).long(), g, keyed={"weight": sw.Keyed()}),
        sw.serial(),
    )
    rows = model(g.constant(keys))
    expected = sw.fit(session.compile(rows, sw.optim.SGD(0).minimize(rows.sum())), 2).last.value
    server = sw.torch.load_weights(module, model.state_dict(session))
    for it in server, torch.compile(server, backend=backend):
        for count in 4, 3, 2:
            np.testing.assert_allclose(it(torch.tensor(keys[:count])), expected[:count], atol=1e-5)
