"""The fixed cost of a step."""

from __future__ import annotations

import stepwise as sw
from stepwise.bench.job import Client, Tasks
from stepwise.bench.options import Options


def null(options: Options, tasks: Tasks) -> list[Client]:
    """One scalar from each shard to every tower, and back."""
    graph, shards = sw.Graph(copies=options.copy_count), len(tasks.parameter)
    init = sw.init.uniform(seed=options.seed)
    scalars = graph.variable("scalars", (shards,), "float64", init=init, shards=shards)

    def tower() -> sw.Update:
        return scalars.add((sw.replica_index() - scalars) * (0.01 / len(tasks.compute)))

    # Left to itself, a good placer would put towers this small on one task.
    with graph.place(task=tasks.compute):
        update = sw.replicate(tower, len(tasks.compute))()
    return [Client({"total": scalars.sum()}, [update])]
