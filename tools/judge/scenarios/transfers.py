"""Large reads and feeds beside a lost shard, under a user's limits, and while the user is shut out."""

import time
from concurrent.futures import wait

import numpy as np

import stepwise as sw
from harness import inject
from harness.network import Impairment
from judge.checks.rules import BOUND_SECONDS
from judge.waiting import in_background

from .stage import MIB, Stage, outcome, succeeded

USER = "grace"


def reads_beside_a_lost_shard(site: Stage) -> None:
    """Only a read that names a row of the silent shard may fail, and it must."""
    with site.training() as cluster, cluster.session("partial", user=USER) as session:
        values = np.random.default_rng(site.seed).integers(0, 2**40, (30_000, 32))
        session.read(sw.Graph().variable("table", values.shape, "int64", values, shards=3), [0])
        for shard in range(3):
            session.move("table", shard, to=f"machine-{shard}-parameter-0")
        reads = [[3], slice(0, 20_000), np.arange(19_999, 0, -3), [0, 29_999], slice(9_990, 10_010), [5]]
        with site.phase("the last shard is silent", may_lose=[1]):
            wake = inject.freeze([cluster.machines[2]])
            for rows in reads:
                read = site.ask(lambda rows=rows: session.read("table", rows), BOUND_SECONDS)
                is_right = succeeded(read) and np.array_equal(read.result(), values[rows])
                holds = not succeeded(read) if rows is reads[3] else is_right
                site.expect("partial_reads", holds, f"{rows}: {outcome(read)}")
            wake()


def limits_count_large_feeds(site: Stage) -> None:
    site.cluster.allow(user="limited", limits={"message_bytes": 4 * MIB, "queued_bytes": 10 * MIB})
    with site.cluster.session("limited", user="limited") as session:
        g = sw.Graph()
        feed, turns, count = g.input("feed", (None,)), g.input("turns", (), "int64"), g.variable("count", ())
        spun = sw.while_loop(lambda it: it < turns, lambda it: it + 1, count.astype("int64") * 0)
        step = session.compile(updates=count.add(feed.max() + (spun - turns).astype("float32")))

        def feeds(mib: int, turns: int = 0) -> dict:
            return {"feed": np.ones(mib * MIB // 4 + 1, "float32"), "turns": turns}

        large = site.ask(lambda: step.run(feeds(6)))
        site.expect("limits", isinstance(large.exception(), sw.LimitExceeded), outcome(large))
        endless, queued = step.submit(feeds(0, 2**62)), [step.submit(feeds(3)) for _ in range(8)]
        time.sleep(5)
        endless.cancel()
        wait(queued, BOUND_SECONDS)
        errors = [type(it.exception(0)) for it in queued if not succeeded(it)]
        site.expect("limits", sw.Overloaded in errors, f"24 MiB of feeds waited, and gave {errors}")
        site.expect("once", session.read(count) == len(queued) - len(errors), "only those that succeeded")


def shut_out_in_the_middle(site: Stage, guest: str, fetches: bool, is_revoked: bool) -> None:
    """The rows take 12 s to cross their link, and the guest is shut out after 3."""
    cluster, table = site.cluster, sw.Graph().variable("table", (30 * 1024, 256), init=1.0)
    with cluster.session(guest, user=USER) as owner:
        owner.read(table, [0])
        owner.share([guest])
        session = cluster.session(guest, user=guest, owner=USER)
        collect = session.compile(table + 1).run if fetches else lambda: session.read("table").shape
        heal = inject.impair(site.network, [it.host for it in cluster.machines], Impairment(20_000))
        future = in_background(collect)
        site.expect("complete", wait([future], 3).not_done, f"it must be under way: {outcome(future)}")
        cluster.revoke(guest) if is_revoked else owner.share([])
        time.sleep(3)
        heal()
        wait([future], BOUND_SECONDS)
        site.expect("access", future.done() and not succeeded(future), f"{guest}: {outcome(future)}")
        session.close(wait=False)


def guarded_transfers(site: Stage) -> None:
    with site.training():
        for _ in range(2):
            with site.phase("a user reaches their limits", errors=()):
                limits_count_large_feeds(site)
                site.cluster.session("limited", user="limited").drop_workspace()
            site.elect()
        for number in range(4 * site.network.can_impair):
            with site.phase("a guest is shut out, on thin links"):
                shut_out_in_the_middle(site, f"guest-{number}", fetches=number < 2, is_revoked=number % 2 > 0)


SCENARIOS = [reads_beside_a_lost_shard, guarded_transfers]
