"""`stepwise bench dlrm`, with TorchRec's own `DLRM_DCN` through `sw.torch.load`. It takes the same flags."""

from __future__ import annotations

import sys
from typing import Any

import torch
import torchrec
from torchrec.models.dlrm import DLRM_DCN

import stepwise as sw
from stepwise.bench import BENCHMARKS, Options, dlrm
from stepwise.bench.__main__ import main
from stepwise.bench.job import Client, Tasks


def loaded(options: Options, tasks: Tasks) -> list[Client]:
    """TorchRec's DLRM_DCN."""
    shape, graph, towers = dlrm.dlrm_shape(options), sw.Graph(copies=options.copy_count), len(tasks.compute)
    tables = {f"ids{at}": it for at, it in enumerate(shape.tables)}
    configs = [
        torchrec.EmbeddingBagConfig(*it[:2], name, feature_names=[name]) for name, it in tables.items()
    ]
    collection = torchrec.EmbeddingBagCollection(configs, device=torch.device("meta"))
    module = DLRM_DCN(collection, dlrm.NUMBERS, shape.bottom, shape.top, len(shape.cross), shape.cross[0])
    ones = torch.ones(4 * len(tables), dtype=torch.int64)
    example = torch.ones(4, dlrm.NUMBERS), torchrec.KeyedJaggedTensor(list(tables), ones.int(), lengths=ones)
    shards = {
        f"sparse_arch.embedding_bag_collection.embedding_bags.{name}.weight": it.shards(options, tasks)
        for name, it in tables.items()
    }
    init = {name: sw.init.uniform(-0.01, 0.01, seed=at) for at, name in enumerate(shards)}
    model = sw.torch.load(module, example, graph, shards, init=init)
    data = dlrm.dataset(graph, shape, towers * options.examples, options)

    def tower() -> sw.Tensor:
        batch: dict[str, Any] = data.batch()
        bags = {
            name: sw.Ragged(batch[name].ravel(), sw.full(options.examples, it.bag))
            for name, it in tables.items()
        }
        return sw.nn.sigmoid_cross_entropy(model(batch["numbers"], bags).ravel(), batch["labels"])

    loss = sw.replicate(tower, towers, transfer_dtype=options.transfer_dtype)().mean()
    sparse = [model.variables[name] for name in shards]
    return [Client({"loss": loss}, dlrm.updates(graph, loss, sparse), examples=towers * options.examples)]


if __name__ == "__main__":
    BENCHMARKS["dlrm"] = loaded
    sys.exit(main(["dlrm", *sys.argv[1:]]))
