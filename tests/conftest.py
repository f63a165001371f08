"""What every test needs."""

import os
import signal
from pathlib import Path

import pytest

# The fault harness is not installed, and the processes that tests start need to find it too.
TOOLS = str(Path(__file__).parents[1] / "tools")
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [TOOLS, os.environ.get("PYTHONPATH")]))

# A shell starts background jobs with Ctrl-C ignored. Tests that press it need it, here and in children.
signal.signal(signal.SIGINT, signal.default_int_handler)

# Each takes a minute or more, and they are in order of length. They start first, so that none is left
# running alone at the end.
SLOWEST = (
    *("test_stores", "test_benchmarks", "test_stores_and_links", "test_survivable", "test_saves"),
    *("test_floods", "test_backups", "test_calls_without_a_store", "test_guides", "test_fit_lookalikes"),
    *("test_nights", "test_mixed", "test_turnover", "test_isolation", "test_replacing_masters"),
    *("test_writes", "test_random_graphs", "test_failures", "test_chaos", "test_launcher"),
    *("test_tickets", "test_runbook", "test_cut_links", "test_large_checkpoints", "test_warm_starts"),
    *("test_irregular", "test_owners", "test_clerks", "test_accounts", "test_corners"),
    *("test_vanished_client", "test_dashboard", "test_worker_faults", "test_conformance"),
)

# The folders and files that `./check --quick` runs.
QUICK = {
    "tests",
    "graph",
    "torch_programs",
    "test_session_calls",
    "test_first_use",
    "test_explain",
    "test_bags",
}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if QUICK & {item.path.parent.name, item.path.stem}:
            item.add_marker("quick")
    ranks = {name: rank for rank, name in enumerate(SLOWEST)}
    items.sort(key=lambda item: ranks.get(item.path.stem, len(ranks)))
