"""Times the ranking models in Stepwise and in PyTorch, in turns, on the cores that this process may use.

    scripts/check-torch rankers
    scripts/check-torch rankers --turns 1 "tables --tables 50 --examples 1024"

It prints examples a second.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import sys
from pathlib import Path

MODELS = ["dlrm", "dlrm --examples 512 --most-rows 200000", "tables", "tables --tables 400 --examples 128"]
OURS = [sys.executable, "-m", "stepwise.bench", "--save-every", "0", "--json"]
HUGE_PAGES = "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"
THEIRS = ["env", HUGE_PAGES, sys.executable, str(Path(__file__).with_name("pytorch_dlrm.py"))]


def rate(command: list[str]) -> int:
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return int(json.loads(printed.splitlines()[-1])["examples_per_second"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("models", nargs="*", default=MODELS, help="each a benchmark's name and flags")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--seconds", default="10")
    parser.add_argument("--products", choices=["onednn", "mkl"], default="onednn")
    given = parser.parse_args()
    print("| Model | Stepwise | PyTorch | Ratio |\n|---|---|---|---|")
    for model in given.models * given.turns:
        flags = [*model.split(), "--seconds", given.seconds]
        ours, theirs = rate(OURS + flags), rate([*THEIRS, "--products", given.products, *flags])
        print(f"| `{model}` | {ours:,} | {theirs:,} | {ours / theirs:.2f} |", flush=True)


if __name__ == "__main__":
    main()
