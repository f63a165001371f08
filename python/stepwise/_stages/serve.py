"""The process that runs users' own code for a task, or for `sw.serial()`. Its other half is `crates/stages`.

Its standard input is a socket, and its standard output a file in memory. A call or an answer is tensors and
then JSON in that file, and two words on the socket that say where the JSON is.
"""

from __future__ import annotations

import contextlib
import ctypes
import json
import mmap
import os
import random
import select
import signal
import struct
import sys
import time
import traceback
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from stepwise._graph.dtypes import NAMES
from stepwise._stages.packing import Backward, Code, unpack

_CALLS_VERSION = "2"
_WORDS = struct.Struct("<QQ")
_ALIGNMENT_BYTES = 64
_SET_PARENT_DEATH_SIGNAL, _SET_CHILD_SUBREAPER = 1, 36
_EAGER_SECONDS = 200e-6
"""It stays awake this long for a call, if the last came as soon. To wake an idle core takes about as long."""
# The leader keeps the first 4,096 bytes of a failure, and the end of a traceback matters most.
_TRACEBACK_BYTES = 3500
_OWN_PACKAGES = ("stepwise._stages", "stepwise.torch._stages")


class _Mailbox:
    def __init__(self) -> None:
        self._socket, self._file = os.dup(0), os.dup(1)
        # A fork that returned from the user's code would otherwise answer too.
        os.register_at_fork(after_in_child=self._leave)
        # What the user's code prints goes to the log.
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(2, 1)
        sys.stdout = sys.stderr
        self._memory = self._readable = memoryview(b"")
        self._news, self._is_eager = select.poll(), False
        self._news.register(self._socket, select.POLLIN)

    def receive(self) -> tuple[dict[str, Any], list[Any]] | None:
        """A call and its tensors, unless the other side has gone."""
        deadline = time.perf_counter() + _EAGER_SECONDS
        while self._is_eager and time.perf_counter() < deadline and not self._news.poll(0):
            os.sched_yield()
        if not (words := os.read(self._socket, _WORDS.size)):
            return None
        self._is_eager = time.perf_counter() < deadline + _EAGER_SECONDS
        start, length = _WORDS.unpack(words)
        self._reach(start + length)
        call = json.loads(str(self._memory[start : start + length], "utf-8"))
        return call, [it and np.ndarray(it[1], it[0], self._readable, it[2]) for it in call["tensors"]]

    def place(self, arrays: Sequence[np.ndarray]) -> tuple[list[Any], int]:
        """Writes over the call's tensors. Gives where each array is, and where the last ends."""
        places, end = [], 0
        for x in arrays:
            places.append((NAMES.get(x.dtype) or str(x.dtype), x.shape, end))
            if x.dtype in NAMES:
                self._reach(end + x.nbytes)
                np.ndarray(x.shape, x.dtype, self._memory, end)[...] = x
                end += x.nbytes + -x.nbytes % _ALIGNMENT_BYTES
        return places, end

    def send(self, answer: dict[str, Any], start: int = 0) -> None:
        text = json.dumps(answer).encode()
        self._reach(start + len(text))
        self._memory[start : start + len(text)] = text
        os.write(self._socket, _WORDS.pack(start, len(text)))

    def _leave(self) -> None:
        for descriptor in self._socket, self._file:
            os.dup2(0, descriptor, inheritable=False)
        self._memory = self._readable = memoryview(b"")

    def _reach(self, end: int) -> None:
        if end > len(self._memory):
            # A page takes no memory until it is used.
            os.ftruncate(self._file, size := max(2 * end, os.fstat(self._file).st_size))
            self._memory = memoryview(mmap.mmap(self._file, size))
            self._readable = self._memory.toreadonly()


class _Server:
    def __init__(self) -> None:
        self._mailbox = _Mailbox()
        self._loaded: dict[str, Code] = {}
        self._tapes: dict[int, tuple[Backward, int]] = {}

    def serve(self) -> None:
        while received := self._mailbox.receive():
            call, tensors = received
            for tape in call["forget"]:
                self._tapes.pop(tape, None)
            failure = "unloadable"
            try:
                if call.get("code"):
                    self._loaded = {} if call["unload"] else self._loaded
                    self._loaded[call["digest"]] = unpack(call["code"])
                failure = "raised"
                run = self._forward if "digest" in call else self._backward
                places, end = self._mailbox.place([np.asarray(it) for it in run(call, tensors)])
            except BaseException as error:
                self._mailbox.send({failure: _describe(error)})
            else:
                self._mailbox.send({"results": places}, end)

    def _forward(self, call: dict[str, Any], arguments: list[Any]) -> Sequence[Any]:
        _seed(call["seed"])
        results, backward = self._loaded[call["digest"]].forward(
            arguments, call["differentiable"], call["seed"]
        )
        if call["differentiable"]:
            self._tapes[call["tape"]] = backward, call["seed"]
        return results

    def _backward(self, call: dict[str, Any], gradients: list[np.ndarray]) -> Sequence[Any]:
        backward, seed = self._tapes.pop(call["tape"]) if call["is_last"] else self._tapes[call["tape"]]
        _seed(seed)
        return backward(
            {at: x.copy() for at, x in zip(call["given"], gradients, strict=True)}, call["is_last"]
        )


def _seed(seed: int) -> None:
    random.seed(seed)
    np.random.seed(seed & 0xFFFF_FFFF)


def _describe(error: BaseException) -> str:
    """The traceback, from the user's own first frame on."""
    frames = error.__traceback__
    while frames and frames.tb_frame.f_globals.get("__package__") in _OWN_PACKAGES:
        frames = frames.tb_next
    lines = traceback.format_exception(type(error), error, frames)
    text = "".join(line[: _TRACEBACK_BYTES // 4] for line in lines).strip().encode(errors="replace")
    return "it raised an exception\n" + text[-_TRACEBACK_BYTES:].decode(errors="ignore")


def main(parent: int, version: str) -> None:
    if version != _CALLS_VERSION:
        sys.exit("this interpreter has another release of Stepwise than the agent: restart or upgrade that")
    ctypes.CDLL(None).prctl(_SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    # Its task finds the memory of its descendants through their parents.
    ctypes.CDLL(None).prctl(_SET_CHILD_SUBREAPER, 1)
    # systemd and Slurm signal every process, and the task needs this one until it is drained.
    signal.signal(signal.SIGTERM, lambda *_: None)
    # If the machine runs out of memory, this must go before any task that holds shards.
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    if os.getppid() == parent:
        _Server().serve()


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2])
