"""One run of a benchmark, from an empty cluster to its figures."""

from __future__ import annotations

import contextlib
import itertools
import sys
from collections.abc import Callable
from typing import Any

from stepwise.bench import figures, files, generative, recording, sequence, verify
from stepwise.bench.bulk import bulk
from stepwise.bench.checkpoints import checkpoints
from stepwise.bench.crowd import crowd
from stepwise.bench.dlrm import box_size, dlrm, tables, write_input
from stepwise.bench.engine import executor, planning
from stepwise.bench.irregular import irregular
from stepwise.bench.job import Client, Tasks
from stepwise.bench.kernels import kernels
from stepwise.bench.larkspur import gangs, heavy, larkspur, solo
from stepwise.bench.nightly import nightly
from stepwise.bench.null import null
from stepwise.bench.online import online
from stepwise.bench.options import Options
from stepwise.bench.predict import predict
from stepwise.bench.site import Site, open_site
from stepwise.bench.small_steps import jobs, sparse, subsets
from stepwise.bench.swarm import swarm
from stepwise.bench.training import SHARE_BEFORE_TRACE, STEPS_BEFORE_TRACE, train
from stepwise.bench.watch import watching

BENCHMARKS: dict[str, Callable[[Options, Tasks], list[Client]]] = {
    "larkspur": larkspur,
    "heavy": heavy,
    "gangs": gangs,
    "solo": solo,
    "dlrm": dlrm,
    "tables": tables,
    "irregular": irregular,
    "null": null,
    "sequence": sequence.sequence,
    "long_sequence": sequence.long_sequence,
    "generative": generative.generative,
}
STUDIES: dict[str, Callable[[Options], dict[str, Any]]] = {
    "checkpoints": checkpoints,
    "bulk": bulk,
    "nightly": nightly,
    "online": online,
    "predict": predict,
    "crowd": crowd,
    "swarm": swarm,
    "executor": executor,
    "planning": planning,
    "kernels": kernels,
    "jobs": jobs,
    "sparse": sparse,
    "subsets": subsets,
}
"""Benchmarks that are not one training run, and have figures of their own."""
DIFFERENCES_SHOWN = 5
OnCut = Callable[[dict[str, Any]], None]


def run(options: Options, on_cut: OnCut = lambda _: None) -> dict[str, Any]:
    """Runs a benchmark. Among its figures, `verified` is None unless the options asked for that.

    If training is interrupted or fails, `on_cut` is given the figures so far.
    """
    if options.write_input:
        return write_input(options)
    if options.name in STUDIES:
        return STUDIES[options.name](options)
    if options.name in sequence.SIZES and options.connect is None:
        options = options.with_size(*sequence.box_size())
    if options.name == "generative" and options.connect is None:
        options = options.with_size(*generative.box_size())
    if options.name in ("solo", "dlrm", "tables") and options.connect is None:
        options = options.with_size(*box_size())
    with files.with_folder(options) as options, open_site(options) as site:
        return measure(site, options, on_cut)


def verify_record(path: str, progress: bool | None = None) -> dict[str, Any]:
    """Checks a run that was recorded. It needs no cluster, and memory only for the rows that were written."""
    recorded = recording.Recording(path)
    with files.with_folder(recorded.options) as options:
        clients = BENCHMARKS[options.name](options, recorded.tasks)
        shown = list(itertools.islice(recorded.differences(clients, progress), DIFFERENCES_SHOWN))
    return {
        "benchmark": recorded.options.label,
        "steps": len(recorded.steps),
        "share_of_rows_hashed": round(recorded.share_hashed(), 6),
        "differences": shown,
        "verified": not shown,
    }


def measure(site: Site, options: Options, on_cut: OnCut = lambda _: None) -> dict[str, Any]:
    """`run`, on a cluster that is ready."""
    tasks, meter = site.tasks(), figures.Meter(site)
    clients = BENCHMARKS[options.name](options, tasks)
    with watching(site) if options.watch else contextlib.nullcontext() as watched:
        record = train(site, clients, lambda record: on_cut(meter.cut_short(record)))
    found = meter.read(record)
    if clients[0].examples:
        found["examples_per_second"] = figures.examples_per_second(record, clients[0].examples)
    if options.name == "irregular":
        # Its graphs keep one copy of each variable, whatever the options say.
        found |= {"family": options.family, "copies": 1}
    if options.is_night:
        found |= figures.night(record, options)
    if watched is not None:
        found |= {"watch_answers": len(watched), "watch_bytes": sum(watched)}
    if options.explain:
        print(record.steps[0].explain(), file=sys.stderr)
    if options.trace and record.trace:
        record.trace.result().save(options.trace)
        print(record.trace.result(), file=sys.stderr)
    elif options.trace:
        when = f"{STEPS_BEFORE_TRACE} steps or {SHARE_BEFORE_TRACE:.0%} of --seconds"
        print(f"nothing was traced: that begins after {when}", file=sys.stderr)
    # The clients have been told of every rollback, and have run its steps again.
    for loss in site.session.losses()[-1:]:
        site.session.acknowledge(loss)
    if options.final_save:
        found["saved_step"] = site.session.save().step
    if options.hash or options.verify or (options.is_night and not options.record):
        found["final_hash"] = verify.final_hash(site.session, options.record_mb)
        found["share_of_rows_hashed"] = round(verify.share_checked(site.session, options.record_mb), 6)
    if options.record:
        recording.write(options.record, site.session, options, tasks, record)
    if options.verify:
        differences = verify.differences(site.session, clients, record, options)
        found["differences"] = list(itertools.islice(differences, DIFFERENCES_SHOWN))
        found["verified"] = not found["differences"]
    return found
