"""Runs a cluster on the manager that you already have: Slurm or Ray.

A launch makes credentials, starts masters and agents, waits until every task is up, and replaces nodes that
are lost. The cluster ends with the process that launched it.
"""

from __future__ import annotations

from typing import Any

from stepwise._session.connection import Folder
from stepwise.launch._cluster import LaunchedCluster
from stepwise.launch._plan import Plan
from stepwise.launch._ray import Ray
from stepwise.launch._slurm import Slurm

__all__ = ["LaunchedCluster", "ray", "slurm"]

MANAGERS = {"slurm": Slurm, "ray": Ray}


def slurm(config: Folder | None = None, **settings: Any) -> LaunchedCluster:
    """Starts a cluster on Slurm, and returns once every task is up.

    Each node is a job of its own; or, when called inside an allocation, a step of that job.

    Args:
        config: A TOML file. Its `[launch]` section gives defaults, and the nodes read the other sections.
        **settings: The flags of `stepwise launch`, such as `machines=6` or `srun_option=["--time=8:00:00"]`.
    """
    plan = Plan.make(config, settings)
    return LaunchedCluster(plan, Slurm(plan))


def ray(config: Folder | None = None, **settings: Any) -> LaunchedCluster:
    """Starts a cluster on Ray, with an actor for each node, and returns once every task is up.

    It needs `pip install stepwise[ray]`. If this process is already connected to Ray, that cluster is used.

    Args:
        config: A TOML file. Its `[launch]` section gives defaults, and the nodes read the other sections.
        **settings: The flags of `stepwise launch`, such as `machines=6` or `ray_address="head:6379"`.
    """
    plan = Plan.make(config, settings)
    return LaunchedCluster(plan, Ray(plan))
