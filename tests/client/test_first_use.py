"""Habits from other libraries, and slips, get an error that says what to do instead."""

import concurrent.futures
import multiprocessing
import signal
import warnings

import pytest
import signals

import stepwise as sw

MISTAKES = {
    "session.run(loss, {})": (TypeError, "session.compile"),
    "session.compile(sw.optim.SGD(0.1).minimize(loss))": (sw.GraphError, "updates="),
    "session.compile('loss')": (sw.GraphError, "'loss', which is not a tensor"),
    "session.read(loss)": (TypeError, "fetch it"),
    "session.restore(3)": (TypeError, "session.checkpoints"),
    "sw.fit(loss, 10)": (TypeError, "session.compile"),
    "sw.optim.Adam([w])": (TypeError, "learning rate"),
    "sw.optim.Adam([w], lr=0.1)": (TypeError, "learning_rate="),
    "sw.optim.Adagrad(0.1, eps=1e-8)": (TypeError, "epsilon="),
    "w.sum(dim=0)": (TypeError, "axis="),
    "sw.mean(w, 0, keepdim=True)": (TypeError, "keepdims="),
    "sw.nn.softmax(w, dim=-1)": (TypeError, "axis="),
    "sw.connect(session, 'workspace')": (sw.InvalidRequest, "host:port"),
    "sw.connect('localhost', 'workspace')": (sw.InvalidRequest, "host:port"),
    "loss.backward()": (sw.GraphError, "minimize"),
    "loss.item()": (sw.GraphError, "fetch it"),
    "loss.numpy()": (sw.GraphError, "fetch it"),
    "float(loss)": (sw.GraphError, "fetch it"),
    "sw.Session()": (TypeError, "sw.serial"),
    "sw.Variable([1.0])": (TypeError, r"Graph\(\).variable"),
    "sw.softmax": (AttributeError, "sw.nn.softmax"),
    "sw.connect('http://localhost:7400', 'workspace')": (sw.InvalidRequest, "host:port"),
    "w[[0]].add(1)": (AttributeError, "scatter_add"),
    "w.exp()": (AttributeError, r"sw.exp\(x\)"),
    "w.detach()": (AttributeError, "stop_gradient"),
    "loss / w.graph.input('x', (None,)).shape[0]": (sw.GraphError, r"sw.shape\(x\)"),
    "w.graph.input('x', (-1, 3))": (sw.GraphError, "None, not -1"),
    "w.graph.input('x', 'float32')": (sw.GraphError, "needs a shape"),
    "w.graph.variable('v', (3,), init=sw.init.normal)": (sw.GraphError, "call it"),
    "session.compile(sw.grad(w[[0]].sum(), w))": (sw.GraphError, "to_dense"),
    "sw.local(store='/dev/null/store')": (sw.LaunchError, "cannot keep checkpoints in /dev/null/store"),
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_mistake_is_explained(mistake):
    error, advice = MISTAKES[mistake]
    w = sw.Graph().variable("w", (3,), init=1)
    with sw.serial() as session, pytest.raises(error, match=advice):
        eval(mistake, {"sw": sw, "session": session, "w": w, "loss": (w * w).sum()})


def test_a_tensor_that_is_taken_for_an_update_is_refused():
    g = sw.Graph()
    w = g.variable("w", ())
    with sw.serial() as session:
        with pytest.raises(sw.GraphError, match="updates nothing"):
            session.compile(updates=[w + 1])
        with g.after(w.add(1)):
            later = w * 2
        with warnings.catch_warnings():
            warnings.simplefilter("error")
            session.compile(updates=sw.check(w > 0, "positive", w))
            session.compile(updates=later)


def test_a_cluster_that_was_closed_says_so_at_once():
    with sw.local(1, 1) as cluster:
        pass
    with pytest.raises(sw.LaunchError, match="stopped"):
        cluster.session()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_fork_is_refused_its_parents_session_and_does_it_no_harm():
    count = sw.Graph().variable("count", (), "int64")
    with sw.local(1, 1) as cluster, cluster.session("counts") as session:
        step = session.compile(updates=count.add(1))

        def child():
            for call in (step.run, lambda: step.submit().result(), session.save, lambda: session.read(count)):
                with pytest.raises(sw.InvalidRequest, match="forked"):
                    call()
            session.close()
            with sw.connect(cluster.address, "counts") as own:
                own.compile(updates=count.add(10)).run()

        process = multiprocessing.get_context("fork").Process(target=child, daemon=True)
        process.start()
        process.join()
        step.run()
        assert (process.exitcode, session.read(count)) == (0, 11)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_future_that_is_pending_at_a_fork_settles_on_both_sides():
    count = sw.Graph().variable("count", (), "int64")
    with sw.local(1, 1) as cluster, cluster.session("counts") as session:
        step = session.compile(updates=count.add(1))
        step.run()
        task = cluster.nodes("parameter")[0]
        signals.send(task.pid, signal.SIGSTOP)
        pending, saving = step.submit(key="pending"), session.start_save()

        def child():
            assert not concurrent.futures.wait([pending, saving], timeout=10).not_done
            assert isinstance(saving.exception(), sw.OutcomeUnknown)
            with pytest.raises(sw.OutcomeUnknown, match="forked") as unknown:
                pending.result()
            assert unknown.value.key == "pending"

        process = multiprocessing.get_context("fork").Process(target=child, daemon=True)
        process.start()
        signals.send(task.pid, signal.SIGCONT)
        process.join()
        assert process.exitcode == 0
        assert saving.result().step == pending.result().step


def test_a_notebooks_cell_can_be_run_twice():
    g, session = sw.Graph(), sw.serial()
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        for _ in range(2):
            loss = (g.input("x", (2,)) * g.variable("w", (2,), init=[1, 2])).sum()
            sw.fit(session.compile(loss, sw.optim.SGD(1).minimize(loss)), [{"x": [1, 1]}])
    assert session.read("w").tolist() == [-1, 0]
    with pytest.raises(sw.GraphError, match=r"new sw\.Graph"):
        g.input("x", (3,))


@pytest.mark.parametrize("where", ["graph", "serial", "cluster"])
def test_a_changed_initializer_gets_a_warning(where, cluster):
    first = sw.Graph()

    def declare(init):
        session.compile((first if where == "graph" else sw.Graph()).variable("w", (2,), init=init))

    with cluster.session("initializers") if where == "cluster" else sw.serial() as session:
        with warnings.catch_warnings():
            warnings.simplefilter("error")
            for init in (sw.init.normal(std=2), sw.init.normal(std=2), 0):
                declare(init)
        for init in (sw.init.normal(std=3), [1, 2]):
            with pytest.warns(UserWarning, match="initializer of 'w' has changed"):
                declare(init)
