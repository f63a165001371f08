"""The sizes of the work and of the cluster. Each reaches code that the engine keeps for work of that size."""

from dataclasses import dataclass

SHARDS = 4


@dataclass(frozen=True)
class Shape:
    rows: int = 20_003
    """The table is over 1 MB, so a write of most of it goes by way of the store."""
    width: int = 16
    hidden: int = 24
    replicas: int = 6
    batch: int = 45
    machines: tuple[tuple[int, int], ...] = ((1, 0),) * 6 + ((0, 1),) * 6
    """Each one's parameter and compute tasks."""
    parameter_memory: str = "512MiB"
    heavy_kinds: tuple[str, ...] = ()
    """The kinds of step that one more client runs."""
    is_tight: bool = False
    """Whether tasks are so full that neither a warm start nor a step on the whole table has room."""

    @property
    def table(self) -> tuple[int, int]:
        return self.rows, self.width

    @property
    def heir(self) -> tuple[int, int]:
        return self.rows + 50, self.width + 2

    @property
    def flood(self) -> int:
        """The number of ids in a large lookup or scatter."""
        return self.rows // 1000 * 900


ALONG_SHARDS = ("smooth", "accumulate", "classify", "chase")
FLOODS = ("flood", "stamp", "skim")
SHAPES = {
    "small": Shape(),
    # Shards of 20 MB: transfers and feeds go in fragments, scatters in slices, and loads use threads.
    "bulky": Shape(320_003, 64, heavy_kinds=ALONG_SHARDS + FLOODS * 2),
    # Shards of 13 MB with no room for a write's rows, which are spilled to disk.
    "tight": Shape(
        200_003, 64, machines=((1, 0),) * 12 + ((0, 2),) * 3, parameter_memory="36MiB", is_tight=True
    ),
    # So many ids on one machine that its tasks route them in place of its agent.
    "routed": Shape(20_003, 16, 16, 16, 65_536, ((4, 0), (4, 0), (0, 16)), heavy_kinds=ALONG_SHARDS),
    # Such large gradients on one machine that its tasks sum them.
    "summed": Shape(20_003, 256, 512, 8, 512, ((4, 0), (4, 0), (0, 8)), heavy_kinds=ALONG_SHARDS),
    # A plan so large that it is patched around a lost machine, and kept for the next leader.
    "wide": Shape(replicas=48, batch=192, machines=((1, 0),) * 6 + ((0, 4),) * 13, heavy_kinds=ALONG_SHARDS),
    # So many machines that heartbeats go through relays. The last to join hold the shards.
    "vast": Shape(replicas=48, batch=192, machines=((0, 1),) * 134 + ((1, 0),) * 6),
}
