"""Each thing that users share has a limit. Whoever reaches it is told which, and nobody else notices."""

from __future__ import annotations

import contextlib
import os
import signal
import socket
import ssl
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import signals
from waiting import eventually

import stepwise as sw

MIB = 1 << 20
TASK = "parameter-0"


@pytest.fixture(scope="module")
def cluster() -> Iterator[sw.LocalCluster]:
    with sw.local(2, 2, machines=4, tls=True, parameter_memory="256MiB") as cluster:
        yield cluster


def counter(session: sw.Session) -> sw.CompiledStep:
    """A step that needs every parameter task."""
    count = sw.Graph().variable("count", (4,), "int64", shards=2)
    return session.compile(count[0], count.add(1))


def long_kernels(cluster: sw.LocalCluster) -> int:
    """The threads that run long instructions on the task."""
    pid, names = next(node.pid for node in cluster.nodes() if node.name == TASK), []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            names.append((thread / "comm").read_text().strip())
    return names.count("long-kernel")


def refused(limit: str) -> contextlib.AbstractContextManager:
    return pytest.raises(sw.LimitExceeded, check=lambda error: error.limit == limit and limit in str(error))


@pytest.mark.parametrize("where", ["alone", "in a branch", "in a loop", "after small steps"])
def test_a_long_kernel_holds_up_no_other_user_and_stops_when_cancelled(cluster, where):
    """The product would take over a minute, and the neighbour's steps end while it is still running."""
    with cluster.session("product", user="bob") as bob, cluster.session("counts", user="ada") as ada:
        g, neighbour = sw.Graph(), counter(ada)
        n = g.input("n", (), "int64")

        def product(x: sw.Tensor) -> sw.Tensor:
            a = (sw.arange(n * n) + x).reshape(n, n)
            for _ in range(8):
                a = a @ a
            return a.sum()

        with g.place(task=TASK):
            if where == "in a branch":
                total = sw.cond(n > 0, lambda: product(n), lambda: n)
            elif where == "in a loop":
                total = sw.while_loop(lambda c: c[0] < 2, lambda c: (c[0] + 1, product(c[1])), (n * 0, n))[1]
            else:
                total = product(n)
        step = bob.compile(total)
        for _ in range(8 if where == "after small steps" else 0):
            step.run({"n": 2})
        running = step.submit({"n": 2800})
        eventually(lambda: long_kernels(cluster))
        for _ in range(50):
            neighbour.run()
        assert running.cancel()
        eventually(lambda: not long_kernels(cluster))
        # It gives the same bits on that thread as anywhere.
        assert step.run({"n": 400}).value == sw.serial().compile(total).run({"n": 400}).value


def test_large_reads_and_writes_that_leave_the_tasks_thread_give_the_serial_bits(cluster):
    """Beside a higher priority, these are all over the size at which that happens."""
    cluster.allow(workspace="urgent", owner="ada", priority="high")
    g, rng = sw.Graph(), np.random.default_rng(0)
    table = g.variable("table", (200_000, 16), init=sw.init.uniform(-1, 1, seed=1), shards=2)
    ids, x = g.input("ids", (None, 2), "int64"), g.input("x", ())
    rows = table[ids]
    updates = [table.add(x), table.scatter_add(ids, rows * x)]
    with cluster.session("dense", user="bob") as bob, cluster.session("urgent", user="ada") as ada:
        serial, urgent = sw.serial(), counter(ada)
        steps = [session.compile(rows.sum(axis=0), updates) for session in (bob, serial)]
        for _ in range(3):
            urgent.run()
            batches = [{"ids": rng.integers(0, 200_000, (60_000, 2)), "x": rng.random()} for _ in range(4)]
            got, expected = ([step.submit(feeds) for feeds in batches] for step in steps)
            assert [it.result().value.tobytes() for it in got] == [
                it.result().value.tobytes() for it in expected
            ]
        with pytest.raises(sw.StepFailed, match="out of range"):
            steps[0].run({"ids": np.arange(120_000).reshape(-1, 2) * 2, "x": 1.0})
        assert bob.read(table).tobytes() == serial.read(table).tobytes()


def hoarding(g: sw.Graph, links: int) -> sw.Tensor:
    with g.place(task=TASK):
        chain = [sw.arange(g.input("n", (), "int64"))]
        for _ in range(links - 1):
            chain.append(sw.cumsum(chain[-1]))
        index = chain[-1][-1] % 7
        return sum(link[index] for link in chain)


def test_a_tasks_memory_limit_holds_for_the_sum_of_its_tensors(cluster):
    with cluster.session("hoard", user="bob") as bob, cluster.session("counts", user="ada") as ada:
        step, neighbour = bob.compile(hoarding(sw.Graph(), 12)), counter(ada)
        pids = [node.pid for node in cluster.nodes()]
        failing = step.submit({"n": 40 * MIB // 8})
        while not failing.done():
            neighbour.run()
        with pytest.raises(sw.StepFailed, match="task_memory"):
            failing.result()
        assert [node.pid for node in cluster.nodes()] == pids
        # Each of these fits alone, so all must pass however many are submitted at once.
        for future in [step.submit({"n": 16 * MIB // 8}) for _ in range(8)]:
            future.result()


def test_a_user_who_fills_the_tasks_leaves_room_for_a_running_job_and_a_newcomer():
    with sw.local(1, 1, machines=2, masters=3, tls=True, parameter_memory="256MiB") as cluster:
        g = sw.Graph()
        with g.place(task=TASK):
            scratch = sw.cumsum(sw.arange(48 * MIB // 8) + g.input("x", (), "int64"))[-1]
        working = cluster.session("night", user="ada").compile(scratch)
        expected = working.run({"x": 1}).value
        hoarder, size, held = cluster.session("hoard", user="bob"), 64 * MIB, []
        while size >= MIB // 16:
            try:
                hoarder.compile(sw.Graph().variable(f"v{len(held)}", (size,), "bool")[0])
                held.append(size)
            except sw.PlacementError:
                size //= 4
        assert sum(held) >= 64 * MIB
        os.kill(cluster.leader().pid, signal.SIGKILL)
        assert working.run({"x": 1}).value == expected
        assert counter(cluster.session("new", user="eve")).run().value == 0


def test_long_keys_meet_a_limit_that_counting_keys_do_not_and_dropping_gives_it_back(cluster):
    cluster.allow(user="keeper", limits={"record_bytes": 200_000})
    with cluster.session("keys", user="keeper") as session:
        step = counter(session)
        for future in [step.submit(key=f"{'x' * 900}-{n}") for n in range(1000, 1500)]:
            future.result()
        with refused("record_bytes"):
            for _ in range(100):
                step.run(key=os.urandom(512).hex())
        assert step.run(key=f"{'x' * 900}-1000").value == 0, "a retry is still answered"
        session.drop_workspace()
    with cluster.session("keys", user="keeper") as session:
        counter(session).run(key=os.urandom(512).hex())


def test_feeds_and_fetches_over_the_limit_fail_alone_until_an_operator_raises_it(cluster):
    with cluster.session("bulk", user="porter") as session:
        g = sw.Graph()
        feed = session.compile(g.input("x", (None,), "bool")[0])
        fetch = session.compile(sw.arange(g.input("n", (), "int64")))
        small, large = ({"x": np.ones(size * MIB, bool)} for size in (1, 80))
        futures = [feed.submit(feeds) for feeds in (small, large, small)]
        assert futures[0].result().value and futures[2].result().value
        with refused("message_bytes"):
            futures[1].result()
        with pytest.raises(sw.StepFailed, match="message_bytes"):
            fetch.run({"n": 10 * MIB})
        cluster.allow(user="porter", limits={"message_bytes": 128 * MIB})
        assert len(fetch.run({"n": 10 * MIB}).value) == 10 * MIB
        assert feed.run(large).value


def test_counts_are_limited_over_all_of_a_users_workspaces(cluster):
    limits = {"workspaces": 2, "connections": 3, "shards": 6, "operations": 50, "compiled_bytes": MIB}
    cluster.allow(user="counter", limits=limits)
    with cluster.session("one", user="counter") as one, cluster.session("two", user="counter") as two:
        with refused("workspaces"):
            cluster.session("three", user="counter")
        one.compile(sw.Graph().variable("v", (64,), shards=4)[0])
        with refused("shards"):
            two.compile(sw.Graph().variable("v", (64,), shards=4)[0])
        with refused("shards"):
            one.reshard("v", 8)
        x = sw.Graph().input("x", (None,))
        with refused("operations"):
            two.compile([x + n for n in range(60)])
        with refused("compiled_bytes"):
            two.compile(sw.replicate(sw.tanh, 5000)(x))
        with refused("connections"), contextlib.ExitStack() as stack:
            for _ in range(2):
                stack.enter_context(cluster.session("one", user="counter"))
        with cluster.session("counts", user="ada") as ada:
            counter(ada).run()


def test_an_abandoned_compile_holds_up_nobody_and_stops(cluster):
    def planners() -> int:
        names = []
        for thread in Path(f"/proc/{cluster.leader().pid}/task").iterdir():
            with contextlib.suppress(OSError):
                names.append((thread / "comm").read_text().strip())
        return names.count("planner")

    def tower(x: sw.Tensor) -> sw.Tensor:
        for _ in range(20):
            x = sw.tanh(x) + x
        return x

    def compile_in(session: sw.Session) -> None:
        session.compile(sw.replicate(tower, 40_000)(sw.Graph().input("x", (None, 4))).sum())

    with ThreadPoolExecutor(1) as threads, cluster.session("newcomer", user="ada") as ada:
        bob = cluster.session("huge", user="bob")
        compiling = threads.submit(compile_in, bob)
        eventually(planners)
        counter(ada).run()
        assert not compiling.done()
        bob.close(wait=False)
        eventually(lambda: not planners())
        assert not any(
            it["plans"]
            for it in cluster.session("huge", user="bob").status()["workspaces"]
            if it["name"] == "huge"
        )


def test_idle_connections_silence_neither_health_checks_nor_other_users_metrics(cluster):
    def context_of(user: str) -> ssl.SSLContext:
        context, folder = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), cluster.credentials_of(user)
        context.check_hostname = False
        context.load_verify_locations(folder / "ca.pem")
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
        return context

    host, _, port = cluster.address.rpartition(":")
    handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context_of("ada"))]
    opener, hostile = urllib.request.build_opener(*handlers), context_of("bob")
    with contextlib.ExitStack() as held:
        for number in range(900):
            connection = held.enter_context(socket.create_connection((host, int(port))))
            if number % 3 == 0:
                connection = held.enter_context(hostile.wrap_socket(connection))
            connection.sendall(b"GET /metrics HTTP/1.1\r\n")
        assert opener.open(f"http://{cluster.address}/healthz").read() == b"alive\n"
        assert (
            b"stepwise_certificate_expiry_seconds" in opener.open(f"https://{cluster.address}/metrics").read()
        )


def peak_bytes(cluster: sw.LocalCluster, name: str) -> int:
    pid = next(node.pid for node in cluster.nodes() if node.name == name)
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status["VmHWM"].split()[0]) * 1024


def test_compiled_constants_count_against_a_tasks_memory_until_they_are_let_go(cluster):
    def lookup(number: int) -> sw.CompiledStep:
        g = sw.Graph()
        with g.place(task=TASK):
            table = g.constant(np.full(40 * MIB // 8, number, "int64"))
            return bob.compile(table[g.input("at", (), "int64")])

    def works(step: sw.CompiledStep, number: int) -> bool:
        try:
            return step.run({"at": 3}).value == number
        except sw.PlacementError as error:
            assert "task_memory" in str(error)
            return False

    with cluster.session("constants", user="bob") as bob, cluster.session("counts", user="ada") as ada:
        neighbour, held = counter(ada), []
        while works(step := lookup(len(held)), len(held)):
            held.append(step)
            assert len(held) * 40 < 256
        neighbour.run()
        number = len(held)
        assert number >= 2
        held.clear()
        eventually(lambda: works(step, number))
        bob.drop_workspace()


def test_a_write_to_thousands_of_shards_stays_within_the_tasks_memory():
    with sw.local(1, 1, machines=1, tls=True, parameter_memory="256MiB") as cluster:
        session = cluster.session("slivers", user="bob")
        table = sw.Graph().variable("table", (2000 * 1024, 8), shards=2000)
        session.compile(table[0]).run()
        values = np.random.default_rng(0).random((1000 * 1024, 8), "float32")
        session.write(table, values, rows=np.arange(len(values)) * 2)
        assert (session.read(table, [2 * 999_999, 8]) == values[[999_999, 4]]).all()
        assert peak_bytes(cluster, TASK) < 256 * MIB


def test_a_large_scatter_gives_the_serial_bits_and_leaves_no_trace_if_it_fails_part_way(cluster):
    """It is staged in hundreds of slices, and the failing one's are undone in several turns."""
    g, rows = sw.Graph(), 1_000_003
    with g.place(task=TASK):
        table, last = g.variable("table", (rows,)), g.input("last", (), "int64")
        ids = sw.concat([(sw.arange(3 * rows) + last) * 7919 % rows, last.reshape(1)])
        update = table.scatter_add(ids, sw.tanh(ids.astype("float32") / rows))
    with cluster.session("scatter", user="bob") as bob, sw.serial() as serial:
        step, reference = (session.compile(updates=update) for session in (bob, serial))
        futures = [step.submit({"last": last}) for last in (1, rows, 2)]
        with pytest.raises(sw.StepFailed, match="out of range"):
            futures[1].result()
        for last, future in ((1, futures[0]), (2, futures[2])):
            future.result()
            reference.run({"last": last})
        assert bob.read(table).tobytes() == serial.read(table).tobytes()
        bob.drop_workspace()


def test_a_transfer_that_goes_in_fragments_arrives_whole(cluster):
    g = sw.Graph()
    with g.place(task=TASK):
        table = g.variable("table", (14_000_001,), init=sw.init.uniform(seed=1))
    with g.place(task="parameter-1"):
        sums = sw.cumsum(table)[g.input("at", (None,), "int64")]
    feeds = {"at": np.arange(0, 14_000_001, 100_000)}
    with cluster.session("transfer", user="bob") as bob, sw.serial() as serial:
        got, expected = (session.compile(sums).run(feeds).value for session in (bob, serial))
        assert got.tobytes() == expected.tobytes()
        bob.drop_workspace()


def test_old_rows_that_a_snapshot_pins_count_against_their_owner():
    """Each step changes another tenth of a table that takes most of its task. Six pins fill its disk."""

    def rewrite_under_snapshots(count: int) -> None:
        for at in range(0, 10 * tenth, tenth):
            step.run({"start": at})
        if count:
            bob._with_snapshot(lambda _: rewrite_under_snapshots(count - 1))

    with sw.local(1, 1, machines=1, tls=True, parameter_memory="256MiB") as cluster:
        bob, neighbour = cluster.session("pins", user="bob"), counter(cluster.session("counts", user="ada"))
        g, tenth = sw.Graph(), 18 * 1024
        table = g.variable("table", (10 * tenth, 256))
        ids = sw.arange(tenth) + g.input("start", (), "int64")
        step = bob.compile(
            updates=table.scatter_add(ids, sw.broadcast_to(ids.astype("float32")[:, None], (tenth, 256)))
        )
        step.run({"start": 0})
        with pytest.raises(sw.Unavailable, match="old versions"):
            rewrite_under_snapshots(7)
        neighbour.run()
        eventually(lambda: step.submit({"start": 0}).exception() is None)


def test_a_user_who_has_filled_their_part_of_the_store_can_neither_save_nor_upload(cluster):
    def is_refused() -> bool:
        try:
            step.run()
            session.save()
        except sw.LimitExceeded as error:
            return error.limit == "store_bytes"
        return False

    cluster.allow(user="archivist", limits={"store_bytes": 10 * MIB})
    with cluster.session("archive", user="archivist") as session:
        table = sw.Graph().variable("table", (MIB,), init=sw.init.uniform(seed=1))
        step = session.compile(updates=table.add(1.0))
        assert not is_refused()
        eventually(is_refused)
        with cluster.session("another", user="archivist") as other:
            with refused("store_bytes"):
                other._connection.call({"Upload": [77, MIB]})
            session.drop_workspace()
            counter(other).run()
            other.save()


def test_the_loss_of_many_long_keys_under_many_waiting_steps_does_not_depose_the_leader():
    with sw.local(1, 1, machines=2, masters=3, tls=True) as cluster:
        session = cluster.session("keys", user="bob")
        step = session.compile(updates=sw.Graph().variable("count", (), "int64").add(1))
        for _ in range(100):
            for future in [step.submit(key=os.urandom(512).hex()) for _ in range(256)]:
                future.result()
        (holder,), leader = cluster.nodes("parameter"), cluster.status()["leader"]
        signals.send(holder.pid, signal.SIGSTOP)
        waiting = [step.submit() for _ in range(256)]
        os.kill(holder.pid, signal.SIGKILL)
        errors = [future.exception() for future in waiting]
        assert {type(error) for error in errors} == {sw.StepsLost, sw.Unavailable}
        assert len(errors[0].keys) == 25_600
        # Calls that come later are rationed too.
        later = [future.exception() for future in [step.submit() for _ in range(256)]]
        assert sw.Unavailable in map(type, later)
        eventually(lambda: isinstance(step.submit().exception(), sw.StepsLost))
        session.acknowledge(errors[0])
        step.run()
        assert session.read("count") == 1
        assert cluster.status()["leader"] == leader
