"""What every test needs."""

import os
import signal
from pathlib import Path

# The fault harness is not installed, and the processes that tests start need to find it too.
TOOLS = str(Path(__file__).parents[1] / "tools")
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [TOOLS, os.environ.get("PYTHONPATH")]))

# A shell starts background jobs with Ctrl-C ignored. Tests that press it need it, here and in children.
signal.signal(signal.SIGINT, signal.default_int_handler)

# Each takes minutes. They start first, so that none is left running alone at the end.
SLOWEST = ("test_chaos", "test_random_graphs", "test_independent", "test_failures", "test_benchmarks")


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.path.stem not in SLOWEST)
