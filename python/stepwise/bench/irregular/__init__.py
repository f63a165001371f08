"""Graphs with no replicas and no hints, for judging placement.

Each family is a kind of model that people really build, drawn from a seed at about 3,000 operations. Each
also comes with the placement that someone who knew the model and the cluster would give it, which `--placer
hand` uses.
"""

from __future__ import annotations

from typing import Any

from stepwise.bench.irregular.branching import branching
from stepwise.bench.irregular.encoder_decoder import encoder_decoder
from stepwise.bench.irregular.kit import Kit
from stepwise.bench.irregular.layered import layered
from stepwise.bench.irregular.wired import wired
from stepwise.bench.job import Client, Tasks
from stepwise.bench.options import Options

FAMILIES = {"layered": layered, "branching": branching, "encoder-decoder": encoder_decoder, "random": wired}

# Seven speeds and three sizes, so that machines of eight tasks differ too.
SPEEDS = (1, 0.5, 1, 1, 0.25, 1, 0.5)
PARAMETER_MIB = (32, 64, 48)
COMPUTE_MIB = (16, 32, 8)


def irregular(options: Options, tasks: Tasks) -> list[Client]:
    """3,000 distinct operations on unequal tasks with tight memory."""
    return [FAMILIES[options.family](Kit(options.seed, tasks if options.placer == "hand" else None))]


def unequal_tasks(options: Options) -> dict[str, Any]:
    """Settings for `sw.local`.

    A step makes some hundreds of MB, and a cluster of any size has as much in all.
    """
    parameter, compute, _ = options.local_size
    return {
        "parameter_speed": SPEEDS,
        "compute_speed": SPEEDS,
        "parameter_memory": [(mib << 20) * max(80, parameter) // parameter for mib in PARAMETER_MIB],
        "compute_memory": [(mib << 20) * max(400, compute) // compute for mib in COMPUTE_MIB],
    }
