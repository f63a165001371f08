"""What a run costs the box's processor, by the kind of process."""

from __future__ import annotations

import collections
import mmap
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple


class Used(NamedTuple):
    """One process's totals since it started."""

    seconds: float
    page_faults: int


class Sample:
    """The totals of the processes in `roles`, once so many results have come."""

    def __init__(self, roles: Mapping[int, str], results: int) -> None:
        self.roles, self.results = roles, results
        self.used = {pid: used for pid in roles if (used := _used_by(pid))}

    def per_step_until(self, results: int) -> dict[str, Any]:
        """The cost of a step since the sample. It is not known if a process has ended meanwhile."""
        now, steps = Sample(self.roles, results).used, results - self.results
        if not steps or not now or now.keys() != self.roles.keys():
            return {}
        by_role = collections.defaultdict[str, float](float)
        for pid, role in self.roles.items():
            by_role[role] += 1000 * (now[pid].seconds - self.used[pid].seconds) / steps
        faults = sum(now[pid].page_faults - self.used[pid].page_faults for pid in now)
        return {
            "core_ms_per_step": round(sum(by_role.values()), 2),
            "core_ms_by_role": {role: round(spent, 2) for role, spent in sorted(by_role.items())},
            "page_faults_per_step": round(faults / steps, 1),
        }


def _used_by(pid: int) -> Used | None:
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    minor, _, major, _, user, system = map(int, fields[7:13])
    return Used((user + system) / os.sysconf("SC_CLK_TCK"), minor + major)


def resident_bytes(pids: list[int]) -> int:
    """The memory that these processes have resident."""
    return sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids) * mmap.PAGESIZE
