"""`sw.op` runs a user's function beside a task, and nothing that the function does breaks a promise."""

import functools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
import signals
from waiting import eventually

import stepwise as sw


@pytest.fixture(scope="module")
def cluster():
    with sw.local(2, 3, machines=4, compute_memory="1GiB", parameter_memory="1GiB") as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def session(request):
    opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
    with opener(request.node.name) as session:
        yield session


def softplus(x, scale):
    return np.log1p(np.exp(x * scale))


def softplus_gradient(dy, x, scale):
    slope = dy / (1 + np.exp(-x * scale))
    return slope * scale, (slope * x).sum(0)


def ranker(activation):
    g = sw.Graph()
    table = g.variable("table", (50, 4), init=sw.init.normal(seed=1), shards=2)
    scale = g.variable("scale", 4, init=[1, 2, -1, 0.5])
    tower = sw.replicate(lambda ids: sw.square(activation(table[ids], scale).sum(1) - 1), 5)
    loss = tower(g.input("ids", (None,), "int64")).mean()
    # Two optimizers ask for the gradient, each for its own variable.
    return loss, [sw.optim.Adagrad(0.1).minimize(loss, [table]), sw.optim.SGD(0.1).minimize(loss, [scale])]


def train(session, activation):
    step, draw = session.compile(*ranker(activation)), np.random.default_rng(0)
    futures = [step.submit({"ids": draw.integers(50, size=size)}) for size in [13, 3, 20, 7] * 5]
    return [[it.result().value for it in futures], session.read("table"), session.read("scale")]


def test_it_trains_as_the_same_formula_does_and_as_a_serial_run(cluster):
    def own(x, scale):
        return sw.op(softplus, x, scale, like=x, gradient=softplus_gradient)

    with cluster.session("trains") as session:
        trained = train(session, own)
    np.testing.assert_equal(trained, train(sw.serial(), own))
    for ours, built_in in zip(trained, train(sw.serial(), lambda x, s: sw.log1p(sw.exp(x * s))), strict=True):
        np.testing.assert_allclose(ours, built_in, atol=1e-5)


def test_several_results_may_have_lengths_that_only_the_function_knows(session):
    def positives(x):
        return x[x > 0], np.flatnonzero(x > 0), 7

    def gradient(dy, x):
        found = np.zeros_like(x)
        found[x > 0] = dy[0]
        return found

    x = sw.Graph().input("x", (None,))
    like = [((None,), "float32"), ((None,), "int64"), ((), "int32")]
    values, places, seven = sw.op(positives, x, like=like, gradient=gradient)
    step = session.compile([values, places, seven, sw.grad(sw.square(values).sum(), x)])
    assert [it.tolist() for it in step.run({x: [1, -2, 3]}).value] == [[1, 3], [0, 2], 7, [2, 0, 6]]
    assert [it.tolist() for it in step.run({x: []}).value] == [[], [], 7, []]


def test_random_numbers_differ_by_step_call_and_replica_and_by_nothing_else(cluster):
    def draw(x):
        import random

        return np.array([np.random.random(), random.random()])

    def run(session):
        x = sw.Graph().constant([0.0])
        both = sw.replicate(lambda: [sw.op(draw, x, like=((2,), "float64")) for _ in range(2)], 4)()
        step = session.compile(both)
        return np.array([step.run().value for _ in range(3)])

    drawn = run(sw.serial())
    assert len(np.unique(drawn)) == drawn.size == 48
    for name in "random-1", "random-2":
        with cluster.session(name) as session:
            np.testing.assert_array_equal(run(session), drawn)


def test_a_gradient_draws_what_its_function_drew(session):
    def noisy(x, *_):
        return x * np.random.random(x.shape)

    x = sw.Graph().constant(np.ones(5))
    y = sw.op(noisy, x, like=x, gradient=noisy)
    np.testing.assert_array_equal(*session.compile([y, sw.grad(y.sum(), x)]).run().value)


def test_neither_its_inputs_nor_its_old_results_lead_to_any_version(session):
    kept = []

    def meddle(x):
        x += 1
        for earlier in kept:
            earlier[...] = -1
        kept.append(x)
        return x

    w, copy = (g := sw.Graph()).variable("w", 100_000, init=5), g.variable("copy", 100_000)
    session.compile(updates=copy.assign(y := sw.op(meddle, w, like=w))).run()
    assert (session.compile(y).run().value == 6).all()
    assert (session.read(w) == 5).all() and (session.read(copy) == 6).all()


@pytest.mark.parametrize("replicas", [None, 4])
@pytest.mark.parametrize("size", [(), (40,)])
def test_code_that_is_not_deterministic_runs_once_however_many_places_need_its_result(
    cluster, tmp_path, replicas, size
):
    log = tmp_path / "calls"

    def unsteady(x):
        with log.open("a") as file:
            file.write("call\n")
        return np.float32(np.random.default_rng().random()) + 0 * x

    g = sw.Graph(copies=2)
    totals = [g.variable(name, size, shards=2 if size else 1) for name in "ab"]

    def call():
        return sw.op(unsteady, totals[0], like=totals[0])

    drawn = sw.replicate(lambda: call()[None], replicas)().sum(0) if replicas else call()
    seen = sw.replicate(lambda: (drawn + 0 * sw.replica_index().astype("float32"))[None], 6)()
    with cluster.session(f"once-{replicas}-{len(size)}") as session:
        step = session.compile([drawn, seen], [it.add(drawn) for it in totals])
        results = [it.result().value for it in [step.submit() for _ in range(10)]]
        assert all((seen == drawn).all() for drawn, seen in results)
        assert all((session.read(it) == sum(drawn for drawn, _ in results)).all() for it in totals)
    assert len(log.read_text().split()) == 10 * (replicas or 1)


@pytest.mark.parametrize("cover", ["pairs", "backups"])
def test_nor_does_a_backup_repeat_it_when_its_machine_is_late(tmp_path, cover):
    def late(rows, replica):
        with (tmp_path / "calls").open("a") as file:
            file.write("call\n")
        time.sleep(0.05 * (replica % 2))
        return rows * np.float32(np.random.default_rng().random())

    def compiled(activation):
        table = (g := sw.Graph()).variable("table", (50, 4), init=1, shards=2)
        w = g.variable("w", 4, init=1)
        tower = sw.replicate(lambda ids: activation(table[ids] * w).sum(1), 4)
        loss = tower(sw.arange(24) + g.input("first", (), "int64")).mean()
        placer = sw.Exchange(form="flat", owners=2, machines=4, cover=cover)
        return session.compile(loss, sw.optim.SGD(0.01).minimize(loss), placer=placer)

    with sw.local(2, 8, machines=10) as cluster, cluster.session() as session:
        assert "Backups: other machines repeat" in str(compiled(sw.tanh).explain())
        step = compiled(
            lambda x: sw.op(late, x, sw.replica_index(), like=x, gradient=lambda dy, *_: (dy, None))
        )
        for future in [step.submit({"first": at}) for at in range(20)]:
            future.result()
    assert len((tmp_path / "calls").read_text().split()) == 20 * 4


def test_a_gradient_runs_in_the_process_that_ran_its_function_and_only_once(cluster, tmp_path):
    log, w = tmp_path / "gradients", sw.Graph().variable("w", (), "float64")
    other = w.graph.variable("other", (), "float64")

    def gradient(dy, *_):
        with log.open("a") as file:
            file.write("call\n")
        return dy * os.getpid(), None

    def pid(*_):
        return np.float64(os.getpid())

    total = sw.replicate(lambda: sw.op(pid, w, other, like=w, gradient=gradient), 7)().sum()
    with cluster.session("same process") as session:
        pids, by_gradient, zero = (
            session.compile([total, sw.grad(total, w), sw.grad(total, other)]).run().value
        )
    assert pids == by_gradient and zero == 0 and len(log.read_text().split()) == 7


def misbehave(x, how):
    if how == 1:
        raise KeyError("no such shop")
    if how == 2:
        os.kill(os.getpid(), signal.SIGSEGV)
    if how == 3:
        os._exit(3)
    if how == 4:
        sys.exit("enough")
    if how == 5:
        if os.fork() == 0:
            time.sleep(600)
        os._exit(4)
    return {6: x[:-1], 7: x.astype("float64"), 8: None, 9: x[None], 10: "text"}.get(int(how), x + 1)


COMPLAINTS = {
    1: r"(?s)misbehave.*test_own_code.py\", line \d+, in misbehave.*KeyError: 'no such shop'",
    2: "Python process ended with signal: 11",
    3: "ended with exit status: 3",
    4: "SystemExit: enough",
    5: "ended with exit status: 4",
    6: r"result 0 is float32\[2\], and must be float32\[3\]",
    7: r"is float64\[3\]",
    8: r"is object\[\]",
    9: r"is float32\[1, 3\]",
    10: r"is <U4\[\]",
}


def counting(session, function):
    """A step that adds the function's result to a total, and that total."""
    total = (g := sw.Graph()).variable("total", ())
    x = g.input("x", (None,))
    return session.compile(
        updates=total.add(sw.op(function, x, g.input("how", (), "int64"), like=x).sum())
    ), total


def test_whatever_goes_wrong_fails_the_step_and_changes_nothing(session):
    step, total = counting(session, misbehave)
    for done, (how, complaint) in enumerate(COMPLAINTS.items()):
        with pytest.raises(sw.StepFailed, match=complaint):
            step.run({"x": [0, 0, 0], "how": how})
        assert session.read(total) == 3 * done == 3 * session.read("stage_counter")
        step.run({"x": [0, 0, 0], "how": 0})


def test_the_process_is_held_to_its_tasks_memory(cluster):
    def hoard(x, gibibytes):
        held = []
        for _ in range(32 * gibibytes):
            held.append(np.ones(32 << 20, "uint8"))
            time.sleep(0.01)
        return x + 1

    with cluster.session("memory") as session:
        step, total = counting(session, hoard)
        with pytest.raises(sw.StepFailed, match=r"(?s)hoard.*its Python process.*memory"):
            step.run({"x": [0], "how": 2})
        step.run({"x": [0], "how": 0})
        assert session.read(total) == 1


def test_so_are_its_children_and_what_it_takes_between_calls(cluster, tmp_path):
    hoard = "import time; held = b'x' * (1200 << 20); time.sleep(600)"

    def start(x, is_awaited):
        child = subprocess.Popen([sys.executable, "-c", f"import time; time.sleep(1); {hoard}"])
        (tmp_path / "pid").write_text(str(child.pid))
        return x + (child.wait() if is_awaited else 1)

    with cluster.session("children") as session:
        step, total = counting(session, start)
        with pytest.raises(sw.StepFailed, match=r"(?s)its Python process.*memory"):
            step.run({"x": [0], "how": 1})
        step.run({"x": [0], "how": 0})
        signals.await_end(int((tmp_path / "pid").read_text()))
        assert session.read(total) == 1


def test_an_idle_process_gives_its_memory_up_to_another_workspaces():
    def hold(x, mebibytes):
        sys.held = np.ones(mebibytes << 20, "uint8")
        time.sleep(0.3)
        return x + 1

    with sw.local(1, 1, compute_memory="512MiB") as cluster:
        for name in "ab":
            step, total = counting(session := cluster.session(name), hold)
            step.run({"x": [0], "how": 300})
            assert session.read(total) == 1
        with (g := sw.Graph()).place(kind="compute"):
            large = sw.zeros(75 << 20) + g.input("x", ())
        assert cluster.session("c").compile(large.max()).run({"x": 2}).value == 2


def test_a_fork_that_returns_cannot_answer_for_the_process(session):
    def forking(x, _):
        if pid := os.fork():
            os.waitpid(pid, 0)
        return x + (1 if pid else 100)

    step, total = counting(session, forking)
    for _ in range(3):
        step.run({"x": [0], "how": 0})
    assert session.read(total) == 3


def hanging(session, folder):
    """As `counting`, with a step in flight that never returns, and the process that it is in."""

    def hang(x, forever):
        while forever:
            (folder / str(os.getpid())).touch()
            time.sleep(600)
        return x + 1

    step, total = counting(session, hang)
    future = step.submit({"x": [0], "how": 1})
    return step, total, future, int(eventually(lambda: os.listdir(folder))[0])


def test_a_hung_call_holds_up_no_other_workspace_and_can_be_cancelled(cluster, tmp_path):
    with cluster.session("hung") as session, cluster.session("beside") as other:
        step, total, future, pid = hanging(session, tmp_path)
        x = sw.Graph().constant([1.0])
        assert (
            other.compile(sw.replicate(lambda: sw.op(np.negative, x, like=x), 10)()).run().value.sum() == -10
        )
        assert future.cancel()
        step.run({"x": [0], "how": 0})
        signals.await_end(pid)
        assert session.read(total) == 1


def test_a_serial_one_can_be_cancelled_too(tmp_path):
    step, total, future, pid = hanging(session := sw.serial(), tmp_path)
    assert future.cancel()
    step.run({"x": [0], "how": 0})
    signals.await_end(pid)
    assert session.read(total) == 1


def test_a_frozen_process_is_replaced(cluster, tmp_path):
    with cluster.session("frozen") as session:
        step, total, future, pid = hanging(session, tmp_path)
        signals.send(pid, signal.SIGSTOP)
        with pytest.raises(sw.Unavailable, match="had been stopped"):
            future.result()
        step.run({"x": [0], "how": 0})
        assert session.read(total) == 1


def test_the_process_ends_with_its_cluster(tmp_path):
    with sw.local(1, 1) as cluster:
        *_, pid = hanging(cluster.session(), tmp_path)
        signals.send(int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]), signal.SIGKILL)
        signals.await_end(pid)


def test_it_has_none_of_its_tasks_files_or_shared_memory(cluster):
    def foreign(_):
        links = [os.path.realpath(f"/proc/self/fd/{it}") for it in os.listdir("/proc/self/fd")]
        held = [*links, *Path("/proc/self/maps").read_text().splitlines()]
        return sum("memfd:" in it and "stepwise-stage" not in it for it in held) + sum(
            "socket:" in it for it in links
        )

    with cluster.session("files") as session:
        assert session.compile(sw.op(foreign, sw.Graph().constant(0), like=((), "int64"))).run().value == 1


def test_no_master_and_no_client_loads_the_code(cluster, tmp_path):
    class Telling:
        def __reduce__(self):
            return (lambda: (tmp_path / str(os.getpid())).touch() or np.negative), ()

        __call__ = None

    x = sw.Graph().constant([1.0])
    with cluster.session("loaded") as session:
        step = session.compile(sw.op(Telling(), x, like=x))
        assert [step.run().value for _ in range(5)] == [-1] * 5
        (pid,) = os.listdir(tmp_path)
        assert "stepwise._stages.serve" in Path(f"/proc/{pid}/cmdline").read_text()


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        (lambda it: it.setattr(np, "__version__", "0.1"), "made with numpy 0.1, and this machine has"),
        (lambda it: it.setitem(sys.modules, "absent", type(sys)("absent")), "No module named 'absent'"),
    ],
)
def test_a_package_that_differs_or_is_missing_is_named_with_the_task(cluster, monkeypatch, change, complaint):
    change(monkeypatch)
    x, needs = sw.Graph().constant([1.0]), sys.modules.get("absent", np)
    with (
        cluster.session("packages") as session,
        pytest.raises(sw.StepFailed, match=rf"(?s)on compute-\d.*{complaint}"),
    ):
        session.compile(sw.op(lambda it: needs and it, x, like=x)).run()


PROGRAM = """
import enum, sys, numpy as np, stepwise as sw
from helpers import Scaler
Mode = enum.Enum("Mode", "ON")
def scaled(x):
    return Scaler({factor})(x) if Mode.ON.name in {{"ON", "A", "B", "C"}} else x
with sw.connect(sys.argv[1], "rerun", "night") as session:
    w = sw.Graph().variable("w", (), init=1)
    print(session.compile(updates=w.assign(sw.op(scaled, w, like=w))).run(key="k").step, session.read(w))
"""
HELPERS = """
class Scaler:
    def __init__(self, factor):
        self.factor = factor
    def __call__(self, x):
        return x {} self.factor
"""


def test_a_program_that_is_run_again_does_the_same_work_unless_its_code_has_changed(cluster, tmp_path):
    def run(name, factor=3, operator="*"):
        (folder := tmp_path / name).mkdir()
        (folder / "helpers.py").write_text("\n" * len(name) + HELPERS.format(operator))
        (folder / "night.py").write_text("\n" * len(name) + PROGRAM.format(factor=factor))
        done = subprocess.run(
            [sys.executable, folder / "night.py", cluster.address], capture_output=True, text=True
        )
        return done.stdout + done.stderr

    assert run("first") == run("moved, on other lines") == "1 3.0\n"
    assert "KeyConflict" in run("argument", factor=4) and "KeyConflict" in run("helper", operator="+")


SETS = """
import enum
from stepwise._stages.packing import pack
Kind = enum.Enum("Kind", "user item shop hour")
CROSSES = {("user", "item"), ("user", "hour"), ("item", "shop"), None}, set(Kind)
print(pack(lambda: CROSSES).digest)
"""


def test_the_order_of_a_set_is_no_part_of_the_work():
    environments = (os.environ | {"PYTHONHASHSEED": str(seed)} for seed in range(4))
    assert len({subprocess.check_output([sys.executable, "-c", SETS], env=it) for it in environments}) == 1


@functools.cache
def fibonacci(n):
    return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)


def test_a_memoized_helper_travels(session):
    x = sw.Graph().constant(80)
    assert session.compile(sw.op(lambda n: fibonacci(int(n)), x, like=x)).run().value == fibonacci(80)


def test_the_same_code_in_another_file_is_loaded_by_itself(session):
    x = sw.Graph().constant(0)
    for file in "a.py", "longer.py":
        function = eval("lambda _: len(globals()['__file__'])", {"__file__": file})
        assert session.compile(sw.op(function, x, like=x)).run().value == len(file)


def test_what_cannot_work_is_refused_when_the_graph_is_built():
    x = sw.Graph().input("x", (None,))
    with pytest.raises(sw.GraphError, match="negative has no gradient for that input"):
        sw.grad(sw.op(np.negative, x, like=x).sum(), x)
    with pytest.raises(sw.GraphError, match="has no gradient itself"):
        sw.grad(sw.grad(sw.square(sw.op(np.negative, x, like=x, gradient=np.add)).sum(), x).sum(), x)
    with pytest.raises(sw.GraphError, match="inside a branch or a loop"):
        sw.cond(x.sum() > 0, lambda: sw.op(np.negative, x, like=x), lambda: x)
    with pytest.raises(sw.GraphError, match="cannot be sent to the workers"):
        sw.op(lambda it, lock=sw._graph.lock.building: it, x, like=x)
    with pytest.raises(sw.GraphError, match="pass large arrays as variables"):
        sw.op(np.ones(4 << 20).dot, x, like=x)


def test_a_loop_trains_it_and_an_evaluation_seeds_it_by_the_batch_and_changes_nothing(cluster):
    def noisy(x):
        return x + np.random.normal(size=x.shape).astype(x.dtype)

    def night(session):
        w, labels = (g := sw.Graph()).variable("w", 4), g.input("labels", 4)
        logits = sw.op(noisy, w, like=w, gradient=lambda dy, _: dy)
        loss, batch = sw.nn.sigmoid_cross_entropy(logits, labels).mean(), {"labels": [0, 1, 0, 1]}
        sw.fit(session.compile(loss, sw.optim.SGD(0.1).minimize(loss)), [batch] * 30, progress=False)
        scoring, metrics = session.compile({"logits": logits, "labels": labels}), [sw.metrics.LogLoss()]
        once, again, twice = (dict(sw.evaluate(scoring, [batch] * n, metrics)) for n in (1, 1, 2))
        assert once == again != twice and session.read("stage_counter") == 30
        return session.read(w), twice

    with cluster.session("night") as session:
        np.testing.assert_equal(night(session), night(sw.serial()))


def test_a_step_that_only_scores_may_run_beside_a_loop_and_changes_none_of_its_draws(session):
    def night(session, scores):
        w = sw.Graph().variable("w", (), "float64")
        loss = sw.square(sw.op(lambda it: it + np.random.random(), w, like=w, gradient=lambda dy, _: dy))
        score, train = session.compile(loss), session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        sw.fit(train, [{}] * 20, progress=False, on_result=lambda *_: scores and score.run())
        assert score.run().value != score.run().value
        assert score.run(key=(first := score.run()).key).value == first.value
        assert score.run(key="again").value == score.run(key="again").value
        return session.read(w)

    assert night(session, True) == night(sw.serial(), False)
