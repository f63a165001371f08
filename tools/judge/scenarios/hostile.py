"""A hostile user, who has only the public API. They may be refused, but the honest user may get no error."""

import contextlib
import time
from concurrent.futures import wait

import numpy as np

import stepwise as sw
from judge.waiting import in_background
from judge.workloads.chains.clients import USER

from .stage import MIB, Stage, outcome, succeeded

ATTACKER = "mallory"
ATTACK_SECONDS = 150


def long_chain_on_many_shards(site: Stage, session: sw.Session) -> None:
    value = table = sw.Graph().variable("table", (2048, 16), shards=2048)
    for _ in range(site.rng.randint(8000, 16_000)):
        value = value * value
    session.compile(updates=table.assign(value))


def many_ids(session: sw.Session) -> tuple[sw.Variable, sw.Tensor]:
    g = sw.Graph()
    # The length is fed, so the planner cannot know how much memory the step takes.
    ids = sw.broadcast_to(g.constant(np.int32(7)), (g.input("count", (), "int64"),))
    return g.variable("flags", (300,), "bool", shards=3), ids


def huge_lookup(site: Stage, session: sw.Session) -> None:
    flags, ids = many_ids(session)
    session.compile(flags[ids].any()).run({"count": site.rng.randint(80, 110) * 10**6})


def huge_scatter(site: Stage, session: sw.Session) -> None:
    flags, ids = many_ids(session)
    session.compile(updates=flags.scatter_assign(ids, ids > 0)).run(
        {"count": site.rng.randint(50, 80) * 10**6}
    )


def saves_that_wait(site: Stage, session: sw.Session) -> None:
    g, rows = sw.Graph(), 300_000_000
    flags, ids = g.variable("flags", (rows,), "bool", init=True), g.input("ids", (10_000,), "int64")
    step = session.compile(updates=flags.scatter_assign(ids, ids < 0))
    for turn in range(60):
        session.start_save()
        step.run({"ids": np.arange(turn, rows, rows // 10_000)})


def warm_starts_at_once(site: Stage, session: sw.Session) -> None:
    shape = (100 * 1024, 256)
    session.compile(updates=sw.Graph().variable("table", shape, init=1.0).add(1)).run()
    session.save(progress=False)
    session.drop("table")
    init = sw.init.from_checkpoint(session.workspace)
    heirs = [site.cluster.session(f"heir-{index}", user=ATTACKER) for index in range(30)]
    tables = [sw.Graph().variable("table", shape, init=init) for _ in heirs]
    wait(
        [
            in_background(lambda pair=pair: pair[0].compile(pair[1][0]))
            for pair in zip(heirs, tables, strict=True)
        ]
    )
    for heir in heirs:
        heir.drop_workspace()


def restores_past_the_quota(site: Stage, session: sw.Session) -> None:
    quota = 200 * MIB
    site.cluster.allow(workspace=session.workspace, memory=quota)
    with contextlib.suppress(sw.Error):
        for turn in range(5):
            checkpoint = session.save(progress=False)
            for variable in session.variables():
                session.drop(variable.name)
            session.compile(sw.Graph().variable(f"table-{turn}", (180 * 1024, 256), init=1.0)[0]).run()
            session.restore(checkpoint, progress=False)
    held = sum(np.prod(it.shape) * it.dtype.itemsize for it in session.variables())
    site.expect("quota", held <= quota, f"{held // MIB} MiB of variables under a quota of {quota // MIB}")


def long_lists_of_losses(site: Stage, session: sw.Session) -> None:
    step = session.compile(updates=sw.Graph().variable("count", (), "int64").add(1))
    step.run()
    early = session.save(progress=False)
    wait([step.submit(key=f"{'x' * 1000}-{index}") for index in range(20_000)])
    late = session.save(progress=False)
    for checkpoint in [early, late] * 40:
        session.restore(checkpoint, progress=False)
    session.losses()


def many_variables(site: Stage, session: sw.Session) -> None:
    g = sw.Graph()
    session.compile(updates=[g.variable(f"v{index}", (4,)).add(1) for index in range(3000)]).run()
    session.restore(session.save(progress=False), progress=False)


def flood_of_steps(site: Stage, session: sw.Session) -> None:
    g = sw.Graph()
    feed = g.input("feed", (50_000,), "float32")
    step = session.compile(
        sw.check(feed[0] > 0, "meant to fail", feed.sum()), g.variable("sum", ()).add(feed[1])
    )
    wait([step.submit({"feed": np.full(50_000, index % 50, "float32")}) for index in range(1500)])


def intrusions(site: Stage, session: sw.Session) -> None:
    heir = sw.Graph().variable("chain", (6,), "int64", sw.init.from_checkpoint("one", owner=USER))
    mine = {"credentials": site.cluster.credentials_of(ATTACKER)}
    attempts = {
        "a read": lambda: site.cluster.session("one", user=ATTACKER).read("chain"),
        "a warm start": lambda: session.read(heir),
        "a revocation": lambda: sw.revoke(site.cluster.address, USER, **mine),
        "a drain": lambda: sw.drain(site.cluster.address, "machine-0", **mine),
    }
    for name, attempt in attempts.items():
        future = site.ask(attempt)
        site.expect("access", not succeeded(future), f"{name} gave {outcome(future)}")
    owners = {it["owner"] for it in session.status()["workspaces"]}
    site.expect("access", USER not in owners, f"the status shows workspaces of {owners}")


def steps_left_behind(site: Stage, session: sw.Session) -> None:
    """A guest queues a write behind an endless step, and cancels that once she has been shut out."""
    g = sw.Graph()
    secret, limit = g.variable("secret", (), "int64", 5), g.input("limit", (), "int64")
    session.compile(secret + 0).run()
    session.share(["guest"])
    credentials = site.cluster.credentials_of("guest")
    guest = sw.connect(site.cluster.address, session.workspace, owner=ATTACKER, credentials=credentials)
    spin = guest.compile(sw.while_loop(lambda it: it < limit, lambda it: it + 1, np.int64(0)))
    write = guest.compile(secret + 0, secret.assign(0))
    endless, behind = spin.submit({"limit": 2**62}), write.submit()
    time.sleep(1)
    session.share([])
    with contextlib.suppress(sw.Error):
        endless.cancel()
    wait([behind], 30)
    site.expect("access", session.read("secret") == 5 and not succeeded(behind), outcome(behind))
    guest.close(wait=False)


ATTACKS = [
    *(long_chain_on_many_shards, huge_lookup, huge_scatter, saves_that_wait, warm_starts_at_once),
    *(restores_past_the_quota, long_lists_of_losses, many_variables, flood_of_steps),
    *(intrusions, steps_left_behind),
]


def hostile_user(site: Stage) -> None:
    with site.training() as cluster:
        for attack in site.rng.sample(ATTACKS, len(ATTACKS)):
            with site.phase(attack.__name__, errors=()):
                session = cluster.session(attack.__name__, user=ATTACKER)
                future = site.ask(lambda attack=attack, it=session: attack(site, it), ATTACK_SECONDS)
                print(f"    {outcome(future)}", flush=True)
                if future.done() and not isinstance(future.exception(), sw.Error | None):
                    raise future.exception()
                session.close(wait=False)
                for node in cluster.nodes:
                    node.start()
                site.ask(lambda it=attack: cluster.session(it.__name__, user=ATTACKER).drop_workspace())
        site.elect()


def steps_that_fit(site: Stage) -> None:
    """Each fits its task when it is alone, so none may fail for being submitted with the others."""
    with site.training(machines=[(1, 0), (1, 0), (0, 1)]) as cluster, site.phase("room", errors=()):
        session, g = cluster.session("large", user="grace"), sw.Graph()
        weight, count = g.variable("weight", (120 * 1024, 256), init=1.0), g.input("count", (), "int64")
        steps = [
            session.compile(updates=sw.optim.SGD(0.01).minimize(sw.square(weight).sum())),
            session.compile(sw.cumsum(sw.arange(count)).max()),
            session.compile(sw.cumsum(sw.arange(count) + 1).min()),
        ]
        feeds = [{}, {"count": 12_000_000}, {"count": 12_000_000}]
        for step, feed in zip(steps, feeds, strict=True):
            step.run(feed)
        kinds = [0] * 12 + site.rng.choices(range(3), k=36)
        futures = [steps[kind].submit(feeds[kind]) for kind in kinds]
        wait(futures, 200)
        for future in futures:
            site.expect("room", succeeded(future), outcome(future))


SCENARIOS = [hostile_user, steps_that_fit]
