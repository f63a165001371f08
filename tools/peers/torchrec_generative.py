"""`stepwise bench generative` under DDP, with a table that TorchRec shards, and a process for each core.

It has the same module, first weights and batches, and so the same losses. Its batches are made beforehand.
Try each option, and compare with the fastest.
"""

from __future__ import annotations

import argparse
import json
import os
import tempfile
import time

import numpy as np
import torch
import torchrec
from pytorch_sequence import keep_freed_memory
from torch import Tensor, distributed, nn
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embedding import EmbeddingCollectionSharder
from torchrec.distributed.types import ShardingPlan
from torchrec.optim.apply_optimizer_in_backward import apply_optimizer_in_backward

import stepwise as sw
from stepwise.bench import generative as job
from stepwise.bench.generative_model import Ranker

CPU = torch.device("cpu")
SHARDINGS = {"rows": sharding_plan.row_wise(), "table": sharding_plan.table_wise(rank=0)}


class Model(nn.Module):
    def __init__(self, seed: int) -> None:
        super().__init__()
        table = torchrec.EmbeddingConfig(job.ITEMS, job.WIDTH, "rows", feature_names=["ids"])
        self.tables = torchrec.EmbeddingCollection([table], torch.device("meta"))
        self.ranker = Ranker(job.WIDTH, seed)

    def forward(self, ids: torchrec.KeyedJaggedTensor, lengths: Tensor) -> Tensor:
        return self.ranker(self.tables(ids)["ids"].values(), lengths)


def own_batch(
    index: int, rank: int, options: argparse.Namespace
) -> tuple[torchrec.KeyedJaggedTensor, Tensor]:
    whole = {name: torch.tensor(it) for name, it in job.batch(options.seed, options.replicas, index).items()}
    lengths, negatives = (whole[it].view(options.replicas, -1) for it in ("lengths", "negatives"))
    ids = torch.cat([whole["ids"].split(lengths.sum(1).tolist())[rank], negatives[rank]])
    counts = torch.cat([lengths[rank], torch.tensor([job.NEGATIVES])])
    return torchrec.KeyedJaggedTensor(["ids"], ids, lengths=counts), lengths[rank]


def sharded(options: argparse.Namespace) -> DistributedModelParallel:
    model, sharder = Model(options.seed), EmbeddingCollectionSharder()
    apply_optimizer_in_backward(
        torch.optim.Adagrad, model.tables.parameters(), {"lr": job.RATE, "eps": job.EPSILON}
    )
    sizes = {"local_size": options.replicas, "world_size": options.replicas, "device_type": "cpu"}
    plan = sharding_plan.construct_module_sharding_plan(
        model.tables, {"rows": SHARDINGS[options.sharding]}, sharder, **sizes
    )
    whole = DistributedModelParallel(
        model, device=CPU, plan=ShardingPlan({"tables": plan}), sharders=[sharder]
    )
    for shard in whole.state_dict()["tables.embeddings.rows.weight"].local_shards():
        first = shard.metadata.shard_offsets[0]
        with sw.serial() as session:
            table = sw.Graph().variable("items", (job.ITEMS, job.WIDTH), init=job.TABLE_INIT)
            shard.tensor.copy_(
                torch.tensor(session.compile(table[np.arange(len(shard.tensor)) + first]).run().value)
            )
    return whole


def train(rank: int, options: argparse.Namespace, meeting: str) -> None:
    torch.set_num_threads(1)
    if options.pin:
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, [cores[rank % len(cores)]])
    keep_freed_memory()
    distributed.init_process_group("gloo", f"file://{meeting}", rank=rank, world_size=options.replicas)
    model, losses, times = sharded(options), [], []
    optimizer = torch.optim.Adagrad(model.module.ranker.parameters(), job.RATE, eps=job.EPSILON, fused=True)
    for batch in [own_batch(index, rank, options) for index in range(options.steps)]:
        optimizer.zero_grad()
        (loss := model(*batch)).backward()
        optimizer.step()
        losses.append(loss.detach())
        times.append(time.perf_counter())
    distributed.all_reduce(means := torch.stack(losses) / options.replicas)
    if rank == 0:
        rate = (options.steps - 1) * options.replicas * job.HISTORIES / (times[-1] - times[0])
        print(json.dumps({"examples_per_second": round(rate), "losses": means.tolist()}))
    distributed.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replicas", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--sharding", choices=SHARDINGS, default="rows")
    parser.add_argument("--pin", action="store_true", help="keep each process to a core")
    options = parser.parse_args()
    os.environ.update(GLOO_SOCKET_IFNAME="lo", OMP_NUM_THREADS="1", GLIBC_TUNABLES="glibc.malloc.hugetlb=1")
    with tempfile.TemporaryDirectory() as folder:
        torch.multiprocessing.spawn(train, (options, f"{folder}/meeting"), options.replicas)


if __name__ == "__main__":
    main()
