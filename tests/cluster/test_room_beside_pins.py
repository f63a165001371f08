"""A step that has run goes on running, whatever saves, reads and earlier steps hold on its tasks."""

import numpy as np
import pytest

import stepwise as sw


def dense_job(target, rows):
    g, x = sw.Graph(), np.full((8, rows), 1e-4, "float32")
    weight = g.variable("weight", (rows, 1024), init=sw.init.normal(std=0.01, seed=1))
    loss = sw.square(g.input("x", x.shape) @ weight - 1).mean()
    return target.compile(loss, sw.optim.SGD(0.01).minimize(loss)), lambda _: {"x": x}


def sparse_job(target, rows):
    g = sw.Graph()
    table, ids = (
        g.variable("weight", (rows, 64), init=sw.init.normal(seed=1)),
        g.input("ids", (30_000,), "int64"),
    )

    def batch(index):
        return {ids: np.random.default_rng(index).integers(0, rows, 30_000)}

    return target.compile(updates=table.scatter_add(ids, 1.0)), batch


def test_a_dense_model_trains_through_its_saves():
    with sw.local(1, 1, 2, parameter_memory="128MiB", compute_memory="1GiB") as cluster:
        step, batch = dense_job(cluster.session("model"), 13_107)
        sw.fit(step, batch, steps=40, save_every=10)
        with cluster.session("model") as session:
            trained = session.read("weight", [0, 13_106])
            session.restore(session.checkpoints()[-1])
            assert np.array_equal(session.read("weight", [0, 13_106]), trained)


def test_many_small_shards_train_through_their_saves():
    g, rows = sw.Graph(), 168_000
    ids = g.input("ids", (2000,), "int64")
    tables = [g.variable(f"table-{index}", (rows, 64), shards=80) for index in range(5)]

    def batch(index):
        return {ids: np.random.default_rng(index).integers(0, rows, 2000)}

    with sw.local(2, 1, 3, parameter_memory="128MiB", compute_memory="1GiB") as cluster:
        session = cluster.session()
        step = session.compile(updates=[table.scatter_add(ids, 1.0) for table in tables])
        sw.fit(step, batch, steps=1000, save_every=200)
        assert session.read(tables[0]).sum(dtype="float64") == 1000 * 2000 * 64


@pytest.mark.parametrize(("job", "rows", "count"), [(dense_job, 6500, 3), (sparse_job, 200_000, 4)])
def test_steps_go_on_beside_snapshots_which_keep_their_values(job, rows, count):
    with sw.local(1, 1, 2, parameter_memory="64MiB", compute_memory="1GiB") as cluster, sw.serial() as serial:
        session = cluster.session()
        (step, batch), (oracle, same_batch) = job(session, rows), job(serial, rows)

        def train(index):
            step.run(batch(index))
            oracle.run(same_batch(index))

        def hold(depth):
            """Takes a snapshot after each step, and reads them all once more steps have run."""
            train(depth)
            if depth == count:
                return [train(index) for index in range(count, count + 6)]
            expected = serial.read("weight")

            def read_later(snapshot):
                hold(depth + 1)
                return snapshot.read(snapshot.variables[0], range(rows))

            assert np.array_equal(session._with_snapshot(read_later), expected)

        hold(0)
        assert np.array_equal(session.read("weight"), serial.read("weight"))


def test_decays_that_each_fit_can_be_submitted_together():
    g = sw.Graph()
    table, least = g.variable("table", (114_688, 64), init=1, shards=2), g.variable("least", ())
    noise = sw.random.normal((6_000_000,), seed=1) * g.input("x", ())
    with sw.local(2, 2, 4, parameter_memory="24MiB", compute_memory="1GiB") as cluster:
        session = cluster.session()
        decays = [session.compile(updates=table.assign(table * (0.99 - 0.01 * it))) for it in range(8)]
        slow = session.compile(updates=least.add(sw.sort(noise)[0]))
        futures = [step.submit({"x": 1}) for step in [slow, *decays] * 3]
        assert [future.exception() for future in futures] == [None] * 27


def test_a_neighbours_step_leaves_a_user_the_disk_for_a_large_write():
    """Bob's twelve reads keep 20 MB of old rows. For Ada's step, each is written to disk as a whole table."""
    rows = 72 * 4096

    def hold(count):
        if not count:
            lookup.run({"count": 52 * 4096})
            return bob.write(table, np.ones((rows, 64), "float32"))

        def write_more(_):
            scatter.run({"ids": np.arange(1000) + 1000 * count})
            scatter.run({"ids": [0]})
            return hold(count - 1)

        return bob._with_snapshot(write_more)

    with sw.local(1, 1, 2, tls=True, parameter_memory="128MiB", compute_memory="16MiB") as cluster:
        bob, g = cluster.session("bob", user="bob"), sw.Graph()
        table = g.variable("table", (rows, 64))
        scatter, g = bob.compile(updates=table.scatter_add(g.input("ids", (None,), "int64"), 1.0)), sw.Graph()
        ids = sw.broadcast_to(g.constant(np.int64(0)), (g.input("count", (), "int64"),))
        small = g.variable("small", (64, 64))
        with g.place(task="parameter-0"):
            lookup = cluster.session("ada", user="ada").compile(small[ids].sum())
        hold(12)
        assert (bob.read(table, [0, rows - 1]) == 1).all()
