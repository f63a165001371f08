"""For tests that cut links. Each is a program, because a process must enter the private network."""

import contextlib
import sys
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.network import enter_private_network, open_network

CANNOT_CUT = 77


def main(run: Callable[[Cluster], None], shard_grace: float) -> None:
    """Calls `run` on a cluster of one master, in the folder that the command line names."""
    enter_private_network()
    if not (network := open_network()).can_cut:
        sys.exit(CANNOT_CUT)
    with contextlib.closing(
        Cluster(Path(sys.argv[1]), network, masters=1, shard_grace=shard_grace)
    ) as cluster:
        run(cluster)
