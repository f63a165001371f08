"""Random graphs under random placements, from several clients at once, equal the serial run bit for bit.

A case's number is its seed. `STEPWISE_RANDOM_GRAPHS=1000` runs that many, and `=500:1000` that range of them.
"""

import os
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from probes import bits, state
from random_graphs import RandomGraph

import stepwise as sw

CASES = range(*map(int, os.environ.get("STEPWISE_RANDOM_GRAPHS", "60").split(":")))
CLIENTS, STEPS, IN_FLIGHT = 3, 40, 16
PLACERS = ["cost", "greedy", "round_robin", "striped", "flat", "nested"]


@pytest.fixture(scope="module", params=[1, 5], ids=["one machine", "five machines"])
def cluster(request):
    with sw.local(4, 7, machines=request.param) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def evidence(cluster, case):
    """Prints what pytest shows after a failure. The seed fixes the graphs, but not the plans or the order."""
    logs = {log: log.stat().st_size for log in sorted((cluster.data / "logs").iterdir())}
    yield
    print(f"To run it again: STEPWISE_RANDOM_GRAPHS={case}:{case + 1} pytest {__file__}")
    print(f"The load average was {os.getloadavg()[0]:.0f}, on {os.cpu_count()} cores.")
    for log, start in logs.items():
        print(f"{log.name}:\n{log.read_bytes()[start:].decode(errors='replace')}")


def is_bad(case: int, index: int) -> bool:
    return case % 2 == 1 and index % 13 == 5


def drive(cluster, case: int, client: int, graph: RandomGraph) -> list[Future]:
    with cluster.session(f"case-{case}") as session:
        step = session.compile(
            graph.fetch, graph.updates, placer=PLACERS[(case // 2 + client) % len(PLACERS)]
        )
        print(f"Client {client}'s first plan:\n{step.explain()}")
        futures, window = [], deque()
        for index in range(STEPS):
            if len(window) == IN_FLIGHT:
                window.popleft().exception()
            window.append(step.submit(graph.feeds(index, is_bad(case, index)), key=f"{client}/{index}"))
            futures.append(window[-1])
        return futures


@pytest.mark.parametrize("case", CASES)
def test_equals_the_serial_run(cluster, case):
    tasks = [[node.name for node in cluster.nodes(role)] for role in ("parameter", "compute")]
    graphs = [RandomGraph(case, client, *tasks) for client in range(CLIENTS)]
    with ThreadPoolExecutor(CLIENTS) as pool:
        futures = list(pool.map(lambda client: drive(cluster, case, client, graphs[client]), range(CLIENTS)))

    with cluster.session(f"case-{case}") as session, sw.serial() as serial:
        order = [(number, *map(int, key.split("/"))) for number, key in session.history()]
        print(f"The order, as (number, client, step): {order}")
        for client in range(CLIENTS):
            errors = [future.exception() for future in futures[client]]
            for index, error in enumerate(errors):
                assert isinstance(error, sw.StepFailed) if is_bad(case, index) else error is None, (
                    f"client {client}, step {index}: {error!r}"
                )
            good = [index for index, error in enumerate(errors) if error is None]
            assert [index for _, owner, index in order if owner == client] == good

        steps = [serial.compile(graph.fetch, graph.updates) for graph in graphs]
        for number, client, index in order:
            got, expected = (
                futures[client][index].result(),
                steps[client].run(graphs[client].feeds(index, False)),
            )
            assert got.step == number
            assert list(map(bits, got)) == list(map(bits, expected)), f"client {client}, step {index}"
        assert state(session) == state(serial)
        session.drop_workspace()
