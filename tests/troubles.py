"""Links and stores that a test can disturb at a moment of its choice, and small steps to meet them."""

import contextlib
import shutil
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import signals

import stepwise as sw
from harness.gate import Gate, hang_up
from harness.seaweed import Seaweed
from harness.slow_relay import SlowRelay

FOR_EVER = {"count": 2**60}


class Line(Gate):
    """A relay to a master. While it is mute it loses the answers, and keeps its connections."""

    def __init__(self, address):
        self.ends, self.before_request = [], lambda: None
        super().__init__(int(address.rpartition(":")[2]))
        self.address = f"127.0.0.1:{self.port}"

    def pump(self, source, sink, passing):
        self.ends.append(source)
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if "mute" in passing:
                    self.before_request()
                if self.state in passing:
                    sink.sendall(data)
        hang_up(source)
        hang_up(sink)

    def reset(self):
        """Breaks the connections that it has. New ones work."""
        self.before_request = lambda: None
        for end in list(self.ends):
            hang_up(end)
        self.state = "open"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()
        self.reset()


@contextlib.contextmanager
def session_by_line(cluster, workspace, run=None):
    with Line(cluster.address) as line:
        session = sw.connect(line.address, workspace, run)
        try:
            yield session, line
        finally:
            line.before_request = lambda: None
            session.close(wait=False)


class Bucket(SlowRelay):
    """An S3 server that calls `before` with each request. That may wait, at most until `ended` is set."""

    def __init__(self, server):
        super().__init__(server.ports["s3.port"], seed=0)
        self.url = server.url("store").replace(f":{self.target}", f":{self.port}")
        self.before, self.ended = lambda request: None, threading.Event()

        class Handler(self.RequestHandlerClass):
            def parse_request(self):
                if is_sound := super().parse_request():
                    self.writes_part = self.command == "PUT" and "/parts/" in self.path
                    self.server.before(self)
                return is_sound

        self.RequestHandlerClass = Handler


@contextlib.contextmanager
def bucket_in(folder):
    with contextlib.ExitStack() as stack:
        server = Seaweed(folder / "s3")
        stack.callback(shutil.rmtree, server.folder)
        stack.callback(server.stop)
        server.start()
        bucket = stack.enter_context(contextlib.closing(Bucket(server)))
        stack.callback(bucket.ended.set)
        yield bucket


@contextlib.contextmanager
def frozen(nodes):
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.callback(signals.send, node.pid, signal.SIGCONT)
            signals.send(node.pid, signal.SIGSTOP)
        yield


def in_background(call, *arguments, **more):
    pool = ThreadPoolExecutor(1)
    future = pool.submit(call, *arguments, **more)
    pool.shutdown(wait=False)
    return future


def error_of(call, *arguments, **more):
    try:
        call(*arguments, **more)
    except sw.Error as error:
        return error
    return None


def adder(session, name="total", shape=(), **how):
    return session.compile(updates=sw.Graph().variable(name, shape, **how).add(1))


def counted(g):
    """A tensor that takes as long as the input `count` says."""
    count = g.input("count", (), "int64")
    return sw.while_loop(lambda it: it[0] < count, lambda it: (it[0] + 1,), (0,))[0]


def counting_step(session):
    """It uses no variable."""
    step = session.compile(counted(sw.Graph()))
    step.run({"count": 3})
    return step
