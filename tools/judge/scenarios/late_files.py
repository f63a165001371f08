"""Files that come back to the store: after their workspace's drop, or after they were found damaged."""

from functools import partial
from pathlib import Path

import numpy as np

import stepwise as sw
from harness import inject
from judge.waiting import wait_until

from .slow_stores import insisting
from .stage import Stage, outcome, succeeded

USER, SHAPE = "grace", (3000, 16)
DELETED_WITHIN = 150
"""The leader looks after 30 s, and then ever less often."""


def parts_of(site: Stage, workspace: str) -> set[Path]:
    return {it for it in site.store.path.glob(f"workspaces/{workspace}-*/**/parts/**/*") if it.is_file()}


def save_as(session: sw.Session, value: int) -> sw.Checkpoint:
    table = sw.Graph(copies=2).variable("table", SHAPE, "int64", shards=3)
    insisting(session, lambda: session.compile(updates=table.assign(table * 0 + value)).run())
    return insisting(session, partial(session.save, progress=False))


def late_files(site: Stage) -> None:
    """Late parts are deleted, and not their namesakes'. A mended checkpoint needs no scrub."""
    with site.training() as cluster:
        late = {}
        for name in ("gone", "reborn"):
            with cluster.session(name, user=USER) as session:
                save_as(session, 1)
                late |= {path: path.read_bytes() for path in parts_of(site, name)}
                session.drop_workspace()
        site.expect("complete", late, "the saves must have written parts")
        site.expect("dropped", wait_until(lambda: not any(map(Path.exists, late)), 30), "at first")
        with cluster.session("reborn", "reborn", USER) as session:
            checkpoint, (part, *_) = save_as(session, 2), sorted(parts_of(site, "reborn"))
            for path, data in late.items():
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(data)
            name_it = partial(session.keep, checkpoint, "mended")
            for call in (name_it, partial(session.restore, checkpoint, progress=False)):
                mend = inject.flip_bit(part, lambda size: size // 2)
                site.expect("complete", insisting(session, session.scrub), "the scrub must find the damage")
                refused = site.ask(call)
                site.expect("damage", isinstance(refused.exception(), sw.CheckpointError), outcome(refused))
                mend()
                site.expect("mended", succeeded(again := site.ask(call)), outcome(again))
            site.elect()
            is_gone = wait_until(lambda: not any(map(Path.exists, late)), DELETED_WITHIN)
            site.expect("dropped", is_gone, f"these stay: {[str(it) for it in late if it.exists()]}")
            site.start_from_store()
            found = insisting(session, partial(session.read, "table"))
            site.expect("saved", np.array_equal(found, np.full(SHAPE, 2)), "the namesake is whole")


SCENARIOS = [late_files]
