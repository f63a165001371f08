"""Keeps what a made-up call of a module logs from reaching a file, a database or a service.

What it writes to a file is dropped. Anything else that would leave the thread may wait for an answer, so the
call is stopped there, and is made again without the function that was logging. A thread that the module's own
code starts for one job does not run.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import dis
import functools
import gc
import inspect
import io
import itertools
import multiprocessing.connection
import multiprocessing.process
import multiprocessing.queues
import os
import queue
import socket
import ssl
import subprocess
import sys
import threading
import types
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any, TypeVar

import torch

from stepwise.torch._patches import replacing
from stepwise.torch._program import UnsupportedModel
from stepwise.torch._questions import LOGS, callers, package_of

T = TypeVar("T")

_WAYS_OUT = {
    asyncio.BaseEventLoop: "call_soon_threadsafe",
    concurrent.futures.ThreadPoolExecutor: "submit",
    multiprocessing.connection.Connection: "send send_bytes",
    multiprocessing.process.BaseProcess: "start",
    multiprocessing.queues.Queue: "put",
    os: "system",
    queue.Queue: "put",
    socket.socket: "connect connect_ex send sendall sendmsg sendto",
    ssl.SSLSocket: "send write",
    subprocess.Popen: "__init__",
}
# A database's methods are written in C and cannot be replaced, so their calls are watched for by name.
_QUERIES = frozenset({"commit", "execute", "executemany", "executescript"})
_CHANGES_A_FILE = ("close", "seek", "truncate", "write", "writelines")
_SHARED = (
    queue.Queue, queue.SimpleQueue, multiprocessing.queues.Queue, threading.Condition, threading.Semaphore,
    type(threading.Lock()), type(threading.RLock()),
)  # fmt: skip
_CANNOT_BE_SKIPPED = (
    "at {}, the forward pass uses a database, a connection or a queue, or waits for a thread, in a call that "
    "has to be tried with made-up values: turn that off while loading, or move it to a function with a name "
    "such as log_*"
)


class Stopped(BaseException):
    """Ends a made-up call. No `except Exception` of the module's or of the exporter's takes it."""


class Outlets:
    """The ways out that the made-up calls of one module have taken."""

    def __init__(self) -> None:
        self._skipped: dict[CodeType, set[CodeType]] = {}
        """The code of each function that logs, and that of the callers for which it is skipped."""
        self._functions: list[types.FunctionType] = []
        self._stops: list[tuple[tuple[CodeType, CodeType] | None, str]] = []
        """For each stop in the latest trace, the call to skip if there is one, and the module's line."""
        self._has_idle_thread = False
        """Whether the latest call has started a thread whose job was left out."""

    def retrying(self, trace: Callable[[], T]) -> T:
        """Traces until no call is stopped. It raises `Stopped`, with a refusal, if skipping does not help."""
        while True:
            self._stops = []
            try:
                traced = trace()
                if not self._stops:
                    return traced
            except (Stopped, UnsupportedModel):
                if not self._stops:
                    raise
            call, line = self._stops[0]
            if call is None or call[1] in self._skipped.get(call[0], ()):
                raise Stopped(_CANNOT_BE_SKIPPED.format(line))
            code, caller = call
            if code not in self._skipped:
                self._functions += [it for it in gc.get_referrers(code) if inspect.isfunction(it)]
            self._skipped.setdefault(code, set()).add(caller)

    @contextlib.contextmanager
    def closed(self) -> Iterator[None]:
        """Holds for one call of the module, and in this thread only."""
        with contextlib.ExitStack() as stack:
            # The finalizers of other objects must be able to write.
            if gc.isenabled():
                stack.callback(gc.enable)
                gc.disable()
            # What a file still holds is real, and has to pass the layers below it while they are open.
            for treat in (_write_through, self._close_off):
                for file in self._files:
                    # It may be closed, detached or half made.
                    with contextlib.suppress(Exception):
                        if not file.closed and file.writable():
                            treat(file, stack)
            for home, names in _WAYS_OUT.items():
                for name in names.split():
                    stack.enter_context(replacing(home, name, self._stop))
            self._has_idle_thread = False
            start = functools.partial(self._start, threading.Thread.start)
            stack.enter_context(replacing(threading.Thread, "start", start))
            for function in self._functions:
                stack.enter_context(_skipping(function, self._skipped[function.__code__]))
            stack.enter_context(_profiled_by(self._watch))
            yield

    @functools.cached_property
    def _files(self) -> list[Any]:
        kinds = set(_descendants(io.IOBase.__mro__[1]))
        # All in one call, as a thread that ran meanwhile could not finish a tuple that is in the list.
        found, same = itertools.tee(itertools.chain.from_iterable(map(gc.get_objects, [None])))
        return list(itertools.compress(found, map(kinds.__contains__, map(type, same))))

    def _close_off(self, file: Any, stack: contextlib.ExitStack) -> None:
        patch = self._stop if _is_pipe(file) else _as_if_done
        for name in _CHANGES_A_FILE:
            stack.enter_context(replacing(file, name, patch))
        stack.enter_context(replacing(file, "flush", lambda *_, **__: None))

    def _start(self, start: Callable[..., None], thread: threading.Thread) -> None:
        """A worker may be needed after the call, and nothing that is made up gets into its queue."""
        starter = next(it for it in callers(sys._getframe()) if package_of(it) != "stepwise")
        is_idle = not _is_librarys(starter) and not _is_relied_on(thread, starter)
        if is_idle:
            vars(thread)["run"] = lambda: None
        # Starting waits for the thread.
        had_idle_thread, self._has_idle_thread = self._has_idle_thread, False
        start(thread)
        self._has_idle_thread = had_idle_thread or is_idle

    def _watch(self, caller: FrameType, event: str, function: Any) -> None:
        if event == "c_call":
            name, owner = function.__name__, getattr(function, "__self__", None)
            if name in _QUERIES or (type(owner) is queue.SimpleQueue and name.startswith("put")):
                self._stop()
            # It might wait for ever for a job that was left out.
            if self._has_idle_thread and _may_wait(caller, name, owner):
                self._stop()

    def _stop(self, *_: Any, **__: Any) -> None:
        frames = [it for it in callers(sys._getframe()) if package_of(it) != "stepwise"]
        place = next((it for it in frames if not _is_librarys(it)), frames[0])
        self._stops.append((_logging_call(frames), f"{place.f_code.co_filename}:{place.f_lineno}"))
        raise Stopped


def _is_relied_on(thread: threading.Thread, starter: FrameType) -> bool:
    """Whether it polls, or has a queue, a lock or an object that threads share.

    Those are not put back after the call, so they would go on counting on a job that was never done.
    """
    own = vars(thread)
    target = own.get("_target") or own.get("function") or thread.run
    given = [*own.get("_args", ()), *own.get("_kwargs", {}).values(), starter.f_locals.get("self")]
    given += [it for name, it in own.items() if not name.startswith("_") and name != "finished"]
    function, names = getattr(target, "__func__", target), tuple[str, ...]()
    given.append(getattr(target, "__self__", None))
    if inspect.isfunction(function):
        names = function.__code__.co_names
        given += gc.get_referents(*function.__closure__ or ())
        given += map(function.__globals__.get, names)
    # An event of the starter's own is gone with the call.
    local = map(starter.f_locals.get, (*starter.f_code.co_varnames, *starter.f_code.co_cellvars))
    passing = {id(it) for it in local if type(it) is threading.Event}
    given = [it for it in given if id(it) not in passing]
    return not {"sleep", "wait"}.isdisjoint(names) or any(map(_is_shared, given))


def _is_shared(value: Any) -> bool:
    if issubclass(type(value), _SHARED):
        return True
    if issubclass(type(value), type | types.ModuleType) or not type(value).__dictoffset__:
        return False
    if issubclass(type(value), threading.Thread):
        return any(issubclass(type(it), _SHARED) for it in vars(value).values())
    # A module's own attributes are put back.
    kinds = _SHARED if issubclass(type(value), torch.nn.Module) else (*_SHARED, threading.Thread)
    return any(issubclass(type(it), (*kinds, threading.Event)) for it in vars(value).values())


def _may_wait(caller: FrameType, name: str, owner: Any) -> bool:
    if name == "acquire":
        return caller.f_code is threading.Condition.wait.__code__ or not _is_in_a_package(caller)
    return name == "sleep" or (name == "get" and type(owner) is queue.SimpleQueue)


def _is_in_a_package(frame: FrameType) -> bool:
    return _is_librarys(frame) or package_of(frame) in ("stepwise", "torch")


def _logging_call(frames: list[FrameType]) -> tuple[CodeType, CodeType] | None:
    """The call into the library that is logging, or else the nearest of a function that is named as a log."""
    calls = [(a, b) for a, b in itertools.pairwise(frames) if not a.f_code.co_flags & inspect.CO_GENERATOR]
    entries = [
        (callee, caller)
        for callee, caller in itertools.takewhile(lambda it: _is_librarys(it[0]), calls)
        if package_of(callee) != package_of(caller) and (_drops_result(caller) or _is_log(callee))
    ]
    found = entries[-1:] or [(a, b) for a, b in calls if _is_log(a) and _drops_result(b)]
    return (found[0][0].f_code, found[0][1].f_code) if found else None


def _is_librarys(frame: FrameType) -> bool:
    """PyTorch's own frames, but for TensorBoard's, are on the way to a part of the module."""
    if package_of(frame) == "torch":
        return str(frame.f_globals["__name__"]).startswith("torch.utils.tensorboard")
    return package_of(frame) in sys.stdlib_module_names or "-packages" in frame.f_code.co_filename


def _is_log(frame: FrameType) -> bool:
    return bool(LOGS.fullmatch(frame.f_code.co_name))


def _drops_result(caller: FrameType) -> bool:
    following = (it.opname for it in dis.get_instructions(caller.f_code) if it.offset > caller.f_lasti)
    return next(following, None) == "POP_TOP"


def _is_pipe(file: Any) -> bool:
    return type(file).__module__ == "_io" and not file.seekable() and not _is_for_the_terminal(file)


def _is_for_the_terminal(file: Any) -> bool:
    return file is sys.stdout or file is sys.stderr or file.fileno() <= 2


def _write_through(file: Any, stack: contextlib.ExitStack) -> None:
    if not isinstance(file, io.TextIOWrapper | io.BufferedWriter | io.BufferedRandom) or _is_pipe(file):
        return
    file.flush()
    if isinstance(file, io.TextIOWrapper) and not file.write_through:
        # A CSV writer keeps the method that it found, so its text is dropped by the file's buffer.
        file.reconfigure(write_through=True)
        stack.callback(_buffer_again, file)


def _buffer_again(file: io.TextIOWrapper) -> None:
    with contextlib.suppress(OSError, ValueError):
        file.reconfigure(write_through=False)


def _as_if_done(data: Any = None, *_: Any, **__: Any) -> int:
    return len(data) if isinstance(data, str | bytes | bytearray | memoryview) else 0


def _descendants(kind: type) -> Iterator[type]:
    children: list[type] = type.__subclasses__(kind)
    for child in children:
        yield child
        yield from _descendants(child)


@contextlib.contextmanager
def _skipping(function: types.FunctionType, for_callers: set[CodeType]) -> Iterator[None]:
    """It changes the function's code, since nothing says by what name its callers know it."""
    code, defaults, thread = function.__code__, function.__kwdefaults__, threading.get_ident()
    original = types.FunctionType(
        code, function.__globals__, None, function.__defaults__, function.__closure__
    )
    original.__kwdefaults__ = defaults

    def either(args: Any, kwargs: Any) -> Any:
        is_skipped = threading.get_ident() == thread and sys._getframe(2).f_code in for_callers
        return None if is_skipped else original(*args, **kwargs)

    def stand_in(*args: Any, _either: Any, **kwargs: Any) -> Any:
        return _either(args, kwargs)

    function.__kwdefaults__ = {**(defaults or {}), "_either": either}
    function.__code__ = stand_in.__code__.replace(co_name=code.co_name, co_freevars=code.co_freevars)
    try:
        yield
    finally:
        function.__code__ = code
        function.__kwdefaults__ = defaults


@contextlib.contextmanager
def _profiled_by(watch: Callable[[FrameType, str, Any], None]) -> Iterator[None]:
    earlier: Any = sys.getprofile()
    sys.setprofile(watch)
    try:
        yield
    finally:
        sys.setprofile(earlier if callable(earlier) else None)
        if hasattr(earlier, "enable"):
            earlier.enable()
