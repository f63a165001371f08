"""What a run of a benchmark can be told."""

from __future__ import annotations

import math
from dataclasses import dataclass

TASKS_PER_MACHINE = 8


@dataclass(frozen=True)
class Options:
    """The defaults are the main job at full size. `stepwise bench --help` says what each one means."""

    name: str = "larkspur"

    parameter_tasks: int | None = None
    compute_tasks: int | None = None
    machines: int | None = None
    masters: int = 3
    spares: int = 0
    tls: bool = True
    data: str | None = None
    store: str | None = None
    connect: str | None = None
    credentials: str | None = None

    shard_mb: float = 50.0
    input: str = "generated"
    hot: str | None = None
    hot_share: float = 0.9
    seed: int = 1
    placer: str = "cost"

    seconds: float | None = None
    steps: int | None = None
    in_flight: int = 16
    save_every: float = 30.0
    final_save: bool = False
    verify: bool = False
    explain: bool = False
    trace: str | None = None
    progress: bool | None = None

    @property
    def local_size(self) -> tuple[int, int, int]:
        """The parameter tasks, compute tasks and machines to start when there is no cluster to connect to."""
        parameter, compute = self.parameter_tasks or 80, self.compute_tasks or 400
        return parameter, compute, self.machines or math.ceil((parameter + compute) / TASKS_PER_MACHINE)

    @property
    def time_limit(self) -> float | None:
        """How long to train. The default leaves room for two whole checkpoints."""
        return 65.0 if self.seconds is None and self.steps is None else self.seconds
