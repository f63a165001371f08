"""Times TorchRec's `DLRM_DCN` from `sw.torch.load` to its first committed step, with ragged bags.

Usage: scripts/check-torch load TABLES
"""

from __future__ import annotations

import sys
import time

import numpy as np
import torch
import torchrec
from torchrec.models.dlrm import DLRM_DCN

import stepwise as sw

ROWS, WIDTH, NUMBERS, EXAMPLES = 1000, 16, 13, 64


def main(tables: int) -> None:
    names, random = [f"ids{at}" for at in range(tables)], np.random.default_rng(0)
    configs = [torchrec.EmbeddingBagConfig(ROWS, WIDTH, name, feature_names=[name]) for name in names]
    collection = torchrec.EmbeddingBagCollection(configs, device=torch.device("meta"))
    module = DLRM_DCN(collection, NUMBERS, [64, WIDTH], [64, 1], 2, 32)
    lengths = random.integers(1, 4, (tables, EXAMPLES))
    ids = [random.integers(ROWS, size=it.sum()) for it in lengths]
    numbers = random.standard_normal((EXAMPLES, NUMBERS), np.float32)
    jagged = torchrec.KeyedJaggedTensor(
        names, torch.tensor(np.concatenate(ids)), lengths=torch.tensor(lengths.ravel())
    )
    with sw.local(parameter_tasks=2, compute_tasks=2) as cluster:
        graph, times, processor = sw.Graph(), [time.perf_counter()], time.process_time()
        model = sw.torch.load(module, (torch.tensor(numbers), jagged), graph)
        times.append(time.perf_counter())
        feeds = {"numbers": numbers} | dict(zip(names, ids, strict=True))
        feeds |= {f"{name}_lengths": it for name, it in zip(names, lengths, strict=True)}
        bags = {
            name: sw.Ragged(
                graph.input(name, [None], "int64"), graph.input(f"{name}_lengths", [EXAMPLES], "int64")
            )
            for name in names
        }
        loss = (model(graph.input("numbers", numbers.shape), bags) ** 2).mean()
        update = sw.optim.Adagrad(0.01).minimize(loss)
        times.append(time.perf_counter())
        with cluster.session() as session:
            result = session.compile({"loss": loss}, [update])(feeds)
            times.append(time.perf_counter())
    load, build, step = np.diff(times)
    print(
        f"{tables} tables: {times[-1] - times[0]:.1f} s (load {load:.1f}, graph {build:.1f}, first step "
        f"{step:.1f}), and {time.process_time() - processor:.1f} s of processor. Loss: {result['loss']:.6g}"
    )


if __name__ == "__main__":
    torch.manual_seed(0)
    main(int(sys.argv[1]))
