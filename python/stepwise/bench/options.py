"""What a run of a benchmark can be told."""

from __future__ import annotations

import math
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

from stepwise._session.placers import FORMS, Exchange, Placer
from stepwise.errors import InvalidRequest

TASKS_PER_MACHINE = 8
DELAYED = ("larkspur", "heavy", "gangs", "solo")
"""The benchmarks that take a delay."""


@dataclass(frozen=True)
class Options:
    """The defaults are the main job at full size. `stepwise bench --help` says what each one means."""

    name: str = "larkspur"

    parameter_tasks: int | None = None
    compute_tasks: int | None = None
    machines: int | None = None
    masters: int = 3
    spares: int | None = None
    tls: bool = True
    data: str | None = None
    store: str | None = None
    connect: str | None = None
    credentials: str | Path | None = None
    wait: float = 0.0

    shard_mb: float = 50.0
    disk: str | None = None
    memory_share: float | None = None
    copies: int | None = None
    input: str = "generated"
    input_folder: str | None = None
    write_input: bool = False
    keep_input: bool = False
    keyed: int | None = None
    delay: int = 0
    delay_after: int = 0
    ids: str = "zipf"
    hot: str | None = None
    hot_share: float = 0.9
    most_rows: int = 1_000_000
    tables: int = 200
    examples: int = 256
    parts: bool = False
    transfer_dtype: str = "float32"
    family: str = "layered"
    seed: int = 1
    placer: str = "cost"
    fewer_machines: bool = False
    machines_used: int | None = None
    owners: int | None = None
    owners_on: str | None = None
    cover: str | None = None
    users: int = 60
    old_files: int = 100
    rate: int = 96_000
    hostile: bool = False
    attacks: list[str] | None = None

    seconds: float | None = None
    steps: int | None = None
    in_flight: int = 16
    save_every: float = 30.0
    faults: bool = False
    churn: bool = False
    rolling: bool = False
    slow_share: float = 0.0
    upgrade_to: str | None = None
    final_save: bool = False
    verify: bool = False
    hash: bool = False
    record: str | None = None
    record_mb: float = 256.0
    explain: bool = False
    watch: bool = False
    trace: str | None = None
    progress: bool | None = None

    def __post_init__(self) -> None:
        if self.delay and self.name not in DELAYED:
            raise InvalidRequest(f"--delay is for {', '.join(DELAYED)}, and not for {self.name}")
        if self.upgrade_to is not None and (not self.rolling or self.connect is not None):
            raise InvalidRequest("--upgrade-to is for --rolling, on a cluster that the benchmark starts")
        if self.slow_share and (self.connect is not None or self.time_limit is None):
            raise InvalidRequest("--slow-share needs --seconds, and a cluster that the benchmark starts")
        if self.name in ("dlrm", "tables"):
            object.__setattr__(self, "input", "parquet")
        if (self.hostile or self.has_strikes) and self.copies is None:
            object.__setattr__(self, "copies", 2)
        for name, calm, at_night in (("copies", 1, 2), ("spares", 0, 2)):
            if getattr(self, name) is None:
                object.__setattr__(self, name, at_night if self.faults else calm)

    def with_size(self, parameter_tasks: int, compute_tasks: int, machines: int) -> Options:
        """For a benchmark whose cluster is by default smaller than the main job's."""
        parameter, compute = self.parameter_tasks or parameter_tasks, self.compute_tasks or compute_tasks
        return replace(
            self, parameter_tasks=parameter, compute_tasks=compute, machines=self.machines or machines
        )

    @property
    def label(self) -> str:
        """What its figures are reported as. A delay makes another job."""
        return f"{self.name} --delay {self.delay}" if self.delay else self.name

    @property
    def placer_in_use(self) -> Placer:
        """The one that steps are compiled with. The main job and its variations use every task."""
        # A hand placement is in the graph, and leaves the placer only the optimizer and a few operations.
        placer = "cost" if self.placer == "hand" else self.placer
        is_wide = not self.fewer_machines and (placer in FORMS or self.name in DELAYED)
        if self.machines_used or self.owners or self.owners_on or self.cover:
            machines: int | Literal["all"] | None = self.machines_used or ("all" if is_wide else None)
            form = placer if placer in FORMS else None
            return Exchange(
                form=form, owners=self.owners, owners_on=self.owners_on, machines=machines, cover=self.cover
            )
        return "wide" if placer == "cost" and is_wide else placer

    @property
    def copy_count(self) -> int:
        """How many copies each shard has, now that the default has been filled in."""
        assert self.copies is not None
        return self.copies

    @property
    def local_size(self) -> tuple[int, int, int]:
        """The parameter tasks, compute tasks and machines to start when there is no cluster to connect to."""
        parameter, compute = self.parameter_tasks or 80, self.compute_tasks or 400
        return parameter, compute, self.machines or math.ceil((parameter + compute) / TASKS_PER_MACHINE)

    @property
    def has_strikes(self) -> bool:
        """Whether nodes keep going and coming."""
        return self.churn or self.rolling

    @property
    def is_night(self) -> bool:
        """Whether machines fail during the run."""
        return self.faults or self.has_strikes

    @property
    def time_limit(self) -> float | None:
        """How long to train. The default leaves room for two whole checkpoints."""
        if self.is_night:
            return self.seconds or 300.0
        return 65.0 if self.seconds is None and self.steps is None else self.seconds
