"""Many users who make sharded models at once may have to wait, but the cluster goes on."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import stepwise as sw

USERS = 60


def make_model(session):
    g = sw.Graph(copies=2)
    with contextlib.closing(session), contextlib.suppress(sw.Unavailable, sw.OutcomeUnknown):
        session.compile([g.variable(f"table-{n}", (800, 4), shards=80)[[0]] for n in range(52)])


def test_sixty_sharded_models_do_not_wedge_the_leader():
    with sw.local(16, 1, machines=5) as cluster, cluster.session("ranker") as nightly:
        train = nightly.compile(updates=sw.Graph(copies=2).variable("count", (8,), "int64", shards=8).add(1))
        train.run()
        with ThreadPoolExecutor(USERS) as pool:
            list(pool.map(make_model, [cluster.session(f"trial-{n}") for n in range(USERS)]))
        train.run()
        assert nightly.read("count").tolist() == [2] * 8
