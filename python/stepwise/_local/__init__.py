"""Clusters on this machine: a `cluster` is `nodes` under a `supervisor`, which is the native `command`."""

from stepwise._local.cluster import LocalCluster, local
from stepwise._local.command import executable, run_command
from stepwise._local.nodes import Node
