"""What the only writer of a variable may find in it, for workloads that look while they go on.

A set of steps is a number, with one bit for each.
"""

from collections.abc import Iterable
from typing import Literal, NamedTuple

from judge.checks.rules import Rules


class Entry(NamedTuple):
    """One thing that a call shows.

    - It `saw` just these steps.
    - They were `sent` and not refused, or are `confirmed`, or are `all` that can have been applied.
    - What is confirmed has been `saved`, or may have been `lost` unless saved, or may have been `dropped`.
    - The workspace was `forked`, or it `saw in fork` these steps. Both calls name the `fork`.
    """

    kind: Literal["saw", "sent", "confirmed", "all", "saved", "lost", "dropped", "forked", "saw in fork"]
    call: dict
    steps: int = 0


def listed(steps: int) -> list[int]:
    """The last few."""
    return [step for step in range(steps.bit_length()) if steps >> step & 1][-8:]


def is_erased(confirmed: dict, call: dict, rules: Rules) -> bool:
    """Whether a backup from before the first was put back, on a stopped cluster, before the second ended."""
    return any(
        it["is_stopped"] and it["start"] < confirmed["end"] and confirmed["start"] < it["end"] < call["end"]
        for it in rules.faults.erasures
    )


def check_diary(diary: Iterable[Entry], rules: Rules) -> None:
    possible = confirmed = saved = 0
    saves: list[tuple[dict, int]] = []
    forks: dict[str, tuple[int, int]] = {}
    for kind, call, steps in diary:
        match kind:
            case "saw":
                stray, missing = steps & ~possible, confirmed & ~steps
                rules.require("not_applied", not stray, listed(stray), "were refused, or never sent", call)
                rules.require("no_silent_loss", not missing, listed(missing), "were lost in silence", call)
                undone = [it for it, held in saves if held & ~steps] if saved & ~steps else []
                broken = [it for it in undone if not is_erased(it, call, rules)]
                rules.require("saved", not broken, "the second lacks what the first saved", *broken[:1], call)
                saves = [] if broken else saves
            case "sent":
                possible |= steps
            case "confirmed":
                confirmed |= steps
            case "all":
                possible = steps
            case "saved":
                saves.append((call, confirmed))
                saved |= confirmed
            case "lost":
                confirmed = 0
            case "dropped":
                confirmed, saved, saves = 0, 0, []
            case "forked":
                forks[call["fork"]] = saved | confirmed, possible
            case "saw in fork":
                least, most = forks[call["fork"]]
                rules.require("forks", not least & ~steps and not steps & ~most, call)
