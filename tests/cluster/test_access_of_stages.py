"""Whose own code a cluster runs, on which machines, and what that code can reach."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
import signals
from waiting import eventually

import stepwise as sw

ACCOUNTS = {
    "as it is": [],
    "without privileges": ["unshare", "--map-user=1000", "--map-group=1000"],
    "as a container's root": ["unshare", "--map-root-user"],
}
# The marks are put together as they are used, so that no copy of this file has them.
MARK = "of", "ada"


@contextlib.contextmanager
def agent(cluster, name, *flags, prefix=(), **environment):
    """One more machine, with one compute task."""
    flags = f"--name={name}", "--compute-tasks=1", "--compute-memory=1GiB", *flags
    with (cluster.data / f"{name}.log").open("a") as log:
        process = subprocess.Popen(
            [*prefix, *command(cluster), *flags], stderr=log, env=os.environ | environment
        )
    try:
        eventually(lambda: process.poll() is not None or is_up(cluster, name))
        assert process.poll() is None, (cluster.data / f"{name}.log").read_text()
        yield process
    finally:
        process.kill()
        process.wait()
        eventually(lambda: not is_up(cluster, name))


def command(cluster):
    return [
        "stepwise",
        "agent",
        f"--join={cluster.address}",
        f"--credentials={cluster.data}/credentials/node",
    ]


def is_up(cluster, name):
    return any(it["name"] == name and it["up"] for it in cluster.status()["machines"])


def connect(cluster, user, workspace=None, **options):
    folder = cluster.data / "credentials"
    if not (folder / "users" / user).exists():
        subprocess.run(["stepwise", "credentials", folder, "--user", user], check=True, capture_output=True)
    return sw.connect(cluster.address, workspace or user, credentials=folder / "users" / user, **options)


def compiled(session, function):
    """A step that gives what a function of nothing returns, as text."""

    def encoded(_):
        return np.array(list(repr(function()).encode()), "int32")

    return session.compile(sw.op(encoded, sw.Graph().constant(0), like=((None,), "int32")))


def evaluate(session, function):
    return eval(bytes(compiled(session, function).run().value.tolist()))


@pytest.fixture(scope="module", params=ACCOUNTS)
def shared(request):
    """A cluster whose one compute machine runs every user's code, and that machine's agent."""
    prefix = ACCOUNTS[request.param]
    with sw.local(1, 0, tls=True) as cluster:
        flag = f"--python={sys.executable}"
        with agent(cluster, "shared", flag, prefix=prefix, AWS_SECRET_ACCESS_KEY="-".join(MARK)) as process:
            yield cluster, process


def opens(path, mode="rb"):
    with contextlib.suppress(OSError), open(path, mode):
        return True
    return False


def test_a_stage_reads_no_key_no_checkpoint_and_nothing_of_another_users(shared, tmp_path):
    cluster, process = shared

    def leave_traces():
        sys.kept = "-".join(MARK)
        print(sys.kept, flush=True)
        return [Path(folder, "adas").write_text(sys.kept) for folder in ("/tmp", "/dev/shm")]

    with connect(cluster, "ada") as ada, connect(cluster, "bob") as bob:
        assert evaluate(ada, leave_traces) == [6, 6]
        ada.save()
        (tmp_path / "beside").write_text("-".join(MARK))
        files = [str(it) for it in (*cluster.data.rglob("*"), tmp_path / "beside") if it.is_file()]
        assert any("credentials/node" in it for it in files) and any(cluster.store in it for it in files)
        eventually(lambda: "-".join(MARK) in (cluster.data / "shared.log").read_text())
        files += ["/tmp/adas", "/dev/shm/adas", f"/proc/{process.pid}/environ"]

        def look_around():
            pids = sorted(int(it) for it in os.listdir("/proc") if it.isdecimal())
            paths = [root + it for root in ("", "/..", "/proc/1/root") for it in files]
            return {
                "opened": list(filter(opens, [*paths, "/proc/1/mem"])),
                "processes": pids,
                "variables": [name for name, value in os.environ.items() if "-".join(MARK) in value],
                "objects": hasattr(sys, "kept"),
                "log": os.readlink("/proc/self/fd/2").partition(":")[0],
                "rights": Path("/proc/self/status").read_text().partition("CapPrm:")[2].split()[0].strip("0"),
                "writable": [
                    it
                    for it in (sys.prefix, sw.__path__[0], "/proc/sys/vm/swappiness")
                    if os.access(it, os.W_OK)
                ],
                "networks": [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))],
            }

        assert evaluate(bob, look_around) == {
            "opened": [],
            "processes": [1, 2],
            "variables": [],
            "objects": False,
            "log": "pipe",
            "rights": "",
            "writable": [],
            "networks": [],
        }
        assert evaluate(ada, lambda: Path("/tmp/adas").read_text()) == "-".join(MARK)


def test_it_reaches_no_socket_of_the_machines(shared, tmp_path):
    addresses = [(socket.AF_INET, ("127.0.0.1", 0)), (socket.AF_UNIX, f"\0stepwise-test-{os.getpid()}")]
    with contextlib.ExitStack() as stack, connect(shared[0], "bob") as bob:
        targets = []
        for family, address in addresses:
            (listener := stack.enter_context(socket.socket(family))).bind(address)
            listener.listen()
            targets.append((int(family), listener.getsockname()))

        def dial():
            with contextlib.ExitStack() as own:
                return [
                    own.enter_context(socket.socket(family)).connect_ex(to) == 0 for family, to in targets
                ]

        assert dial() == [True, True] and evaluate(bob, dial) == [False, False]


def descendants(pid):
    files = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(it) for file in files for it in file.read_text().split()]
    return [*children, *(it for child in children for it in descendants(child))]


def test_a_sandbox_is_held_to_the_same_promises(shared):
    cluster, process = shared

    def fill():
        with open("/tmp/large", "wb") as file:
            file.writelines(bytes(1 << 20) for _ in range(700))
        sys.held = b"x" * (500 << 20)
        time.sleep(600)

    def hang():
        subprocess.Popen(["sleep", "600"], start_new_session=True)
        time.sleep(600)

    def sleeper():
        return [it for it in descendants(process.pid) if Path(f"/proc/{it}/comm").read_text() == "sleep\n"]

    with connect(cluster, "carol") as session:
        for function, complaint in (
            (lambda: os.kill(os.getpid(), signal.SIGSEGV), "ended with signal: 11"),
            (lambda: os._exit(3), "ended with exit status: 3"),
            (lambda: {}["shop"], "KeyError: 'shop'"),
            (fill, r"(?s)its Python process.*memory"),
        ):
            with pytest.raises(sw.StepFailed, match=complaint):
                evaluate(session, function)
        with pytest.raises(sw.Unavailable, match="had been stopped"):
            evaluate(session, lambda: os.kill(os.getpid(), signal.SIGSTOP))
        future = compiled(session, hang).submit()
        (pid,) = eventually(sleeper)
        assert future.cancel() and evaluate(session, lambda: 1) == 1
        signals.await_end(pid)


def test_a_sandbox_ends_with_its_agent_and_trains_to_the_serial_bits():
    def train(session):
        w = sw.Graph().variable("w", 4, init=[1, 2, 3, 4])
        noisy = sw.op(lambda x: x + np.float32(np.random.random()), w, like=w, gradient=lambda dy, _: dy)
        sw.fit(
            session.compile(updates=sw.optim.SGD(0.1).minimize(sw.square(noisy).sum())), 20, progress=False
        )
        return session.read(w).tolist()

    with sw.local(1, 1, tls=True, python=sys.executable) as cluster, connect(cluster, "ada") as session:
        assert train(session) == train(sw.serial()) and evaluate(session, os.getpid) == 2
        family = descendants(cluster.nodes("compute")[0].pid)
        assert len(family) == 3
        signals.send(cluster.nodes("agent")[0].pid, signal.SIGKILL)
        for pid in family:
            signals.await_end(pid)


def test_an_agent_refuses_if_it_cannot_make_a_sandbox_or_that_would_show_a_secret(tmp_path):
    with sw.local(1, 0, tls=True) as cluster:

        def complaint(*prefix, **environment):
            whole = [*prefix, *command(cluster), "--compute-tasks=1", f"--python={sys.executable}"]
            done = subprocess.run(
                whole, capture_output=True, text=True, timeout=60, env=os.environ | environment
            )
            assert done.returncode
            return done.stderr

        # A process whose user id has no name in its namespace can make no other.
        assert "this machine makes no sandbox" in complaint("unshare", "--user")
        (tmp_path / "link").symlink_to(cluster.data)
        assert f"could read {cluster.data}/credentials/node" in complaint(PYTHONPATH=str(tmp_path / "link"))
        with (
            agent(cluster, "exposed", f"--python={sys.executable}", PYTHONPATH=cluster.store),
            connect(cluster, "ada") as session,
            pytest.raises(sw.StepFailed, match=f"runs no user's code.*could read {cluster.store}"),
        ):
            evaluate(session, os.getpid)


def test_by_default_only_the_owners_code_runs_even_in_a_workspace_that_is_shared(tmp_path):
    def touch():
        with (tmp_path / "calls").open("a") as file:
            return file.write("x")

    with sw.local(1, 1, tls=True) as cluster, cluster.session("own") as session:
        step = compiled(session, touch)
        step.run()
        session.share(["bob"])
        for other in connect(cluster, "bob"), connect(cluster, "bob", "own", owner="local"):
            with other, pytest.raises(sw.PlacementError, match="runs only local's code"):
                compiled(other, touch)
        # The step may then be planned for both, and Bob's run is in a sandbox or does not happen.
        with (
            agent(cluster, "shared", f"--python={sys.executable}"),
            connect(cluster, "bob", "own", owner="local") as bob,
            pytest.raises((sw.PlacementError, sw.StepFailed), match=r"only local's code|FileNotFound"),
        ):
            compiled(bob, touch).run()
    assert (tmp_path / "calls").read_text() == "x"


def install(folder, version):
    (folder / f"shop_tools-{version}.dist-info").mkdir(parents=True)
    (folder / f"shop_tools-{version}.dist-info/RECORD").write_text("shops/__init__.py,,\n")
    (folder / "shops").mkdir()
    (folder / "shops/__init__.py").write_text(
        "import os\ndef name(): return os.environ['CUDA_VISIBLE_DEVICES']"
    )
    return folder


def test_a_package_that_is_missing_or_differs_fails_the_compile_and_a_later_such_machine_is_left_out(
    tmp_path, monkeypatch
):
    monkeypatch.syspath_prepend(ours := install(tmp_path / "ours", "1.2+cpu"))
    shops = __import__("shops")
    monkeypatch.delitem(sys.modules, "shops")
    monkeypatch.setitem(sys.modules, "shops", shops)
    shutil.copytree(ours, same := tmp_path / "same")
    python, other = f"--python={sys.executable}", str(install(tmp_path / "other", "1.3"))

    def compile_on_all():
        x = sw.Graph().constant(0)
        return session.compile(
            sw.replicate(lambda: sw.op(lambda _: [len(shops.name())], x, like=((1,), "int64")), 8)()
        )

    with sw.local(1, 0, tls=True) as cluster, connect(cluster, "ada") as session, agent(cluster, "bare"):
        with pytest.raises(sw.PlacementError, match="bare runs no user's code"):
            compile_on_all()
        with (
            agent(cluster, "lacking", python),
            pytest.raises(sw.PlacementError, match="needs shops, and lacking has none"),
        ):
            compile_on_all()
        with agent(cluster, "good", python, PYTHONPATH=str(same), CUDA_VISIBLE_DEVICES="1"):
            step = compile_on_all()
            assert step.run().value.tolist() == [1] * 8
            with (
                agent(cluster, "newer", python, PYTHONPATH=other, CUDA_VISIBLE_DEVICES="22"),
                pytest.raises(sw.PlacementError, match=r"made with shops 1\.2, and newer has 1\.3"),
            ):
                compile_on_all()
        with (
            agent(cluster, "good", python, PYTHONPATH=other, CUDA_VISIBLE_DEVICES="22"),
            agent(cluster, "next", python, PYTHONPATH=str(same), CUDA_VISIBLE_DEVICES="333"),
        ):
            assert step.run().value.tolist() == [3] * 8
