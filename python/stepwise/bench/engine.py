"""`stepwise bench planning` and `stepwise bench executor`: what each operation costs the engine itself."""

from __future__ import annotations

import functools
import time
from collections.abc import Callable
from typing import Any

import stepwise as sw
from stepwise.bench.irregular import FAMILIES
from stepwise.bench.irregular.kit import Kit
from stepwise.bench.irregular.layered import layered
from stepwise.bench.job import Client
from stepwise.bench.options import Options
from stepwise.bench.site import open_site

CHAINS, CHAIN_LENGTH = 20, 500


def planning(options: Options) -> dict[str, Any]:
    """The time to compile each irregular family, and 100,000 operations, on a running cluster."""
    graphs: dict[str, Callable[[Kit], Client]] = {
        **FAMILIES,
        "large": functools.partial(layered, layers=40, columns=128, widths=(16, 128)),
    }
    found: dict[str, Any] = {"benchmark": "planning"}
    with open_site(options) as site:
        site.settle()
        for name, build in graphs.items():
            client = build(Kit(options.seed, None))
            with site.open_session() as session:
                began = time.monotonic()
                step = session.compile(client.fetch, client.updates, placer=options.placer)
                seconds = round(time.monotonic() - began, 3)
                found[name] = {
                    "operations": step.operations_as_written,
                    "seconds": seconds,
                    "tasks": step.tasks,
                }
                # The next graph uses the same names.
                if name != "large":
                    for variable in session.variables():
                        session.drop(variable.name)
    return found | {"verified": None}


def executor(options: Options) -> dict[str, Any]:
    """Trivial operations a second on one task, in whole committed steps."""
    graph = sw.Graph()
    counter = graph.variable("counter", (), "int64")
    total: sw.Tensor = counter
    for chain in range(CHAINS):
        x = counter + chain
        for _ in range(CHAIN_LENGTH // 2):
            x = -x + counter
        total = total + x
    with sw.local(1, 0) as cluster, cluster.session() as session:
        step = session.compile({"total": total}, [counter.add(1)])
        began = time.monotonic()
        report = sw.fit(
            step,
            lambda _: {},
            save_every=None,
            seconds=options.seconds or 5,
            progress=False,
            final_save=False,
        )
        rate = step.operations * report.steps / (time.monotonic() - began)
        return {
            "benchmark": "executor",
            "operations": step.operations,
            "operations_per_second": round(rate),
            "verified": report.last is not None
            and bool(report.last["total"] == (report.steps - 1) * (CHAINS + 1) + sum(range(CHAINS))),
        }
