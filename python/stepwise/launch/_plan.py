"""What to launch. The executable works it out, so that flags and files mean the same in Python."""

from __future__ import annotations

import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from stepwise._local import run_command
from stepwise._session.connection import Folder


@dataclass(frozen=True)
class Machine:
    """One agent, and the numbers of its tasks."""

    name: str
    parameter: range
    compute: range
    spare: bool

    @property
    def flags(self) -> list[str]:
        flags = [f"--name={self.name}", *(["--spare"] if self.spare else [])]
        for kind, numbers in (("parameter", self.parameter), ("compute", self.compute)):
            flags += [f"--{kind}-tasks={len(numbers)}", f"--first-{kind}={numbers.start}"]
        return flags


@dataclass(frozen=True)
class Plan:
    """The settings of `stepwise launch`, with defaults filled in and paths made absolute."""

    manager: str | None
    machines: list[Machine]
    masters: int
    data: Path
    store: str | None
    shard_grace: float
    config: str | None
    cpus_per_machine: int | None
    patience: float
    srun_options: list[str]
    ray_address: str

    @classmethod
    def make(cls, config: Folder | None, settings: dict[str, Any]) -> Plan:
        flags = [
            f"--{name.replace('_', '-')}={os.fspath(item) if isinstance(item, os.PathLike) else item}"
            for name, value in {"config": config, **settings}.items()
            for item in (value if isinstance(value, list | tuple) else [value])
            if item is not None
        ]
        return cls.parse(run_command("launch", "--plan", *flags))

    @classmethod
    def parse(cls, text: str) -> Plan:
        def machine(it: dict[str, Any]) -> Machine:
            parameter, compute = (
                range(it[kind]["start"], it[kind]["end"]) for kind in ("parameter", "compute")
            )
            return Machine(it["name"], parameter, compute, it["spare"])

        fields = json.loads(text)
        return cls(
            **fields | {"machines": list(map(machine, fields["machines"])), "data": Path(fields["data"])}
        )

    def settle_store(self) -> str:
        """Has the data folder remember its store, and gives the location. The folder must be locked."""
        given = [f"--masters={self.masters}", *([f"--store={self.store}"] if self.store else [])]
        return run_command("launch", "--plan", "--settle-store", f"--data={self.data}", *given).rstrip("\n")

    def cpus(self, machine: Machine) -> int:
        return self.cpus_per_machine or len(machine.parameter) + len(machine.compute)
