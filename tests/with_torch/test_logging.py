"""Loading shows a module no count and no value that is not real, so none reaches a log."""

import contextlib
import cProfile
import csv
import functools
import gc
import gzip
import json
import logging.handlers
import os
import queue
import socket
import sqlite3
import sys
import tempfile
import threading
import time

import pyarrow.parquet
import pytest
import rich.console
import torch
from idioms import EXAMPLE, Around, assert_refused, assert_trains_as_in_pytorch

import stepwise as sw


def load(module, example=EXAMPLE):
    sw.torch.load(module, example, sw.Graph())


def counting(report):
    def middle(self, h):
        self.calls += 1
        if self.calls % 1000 == 0:
            report(self.calls)
        return h

    return Around(middle, lambda self: vars(self).update(calls=0))


def reporting(report):
    return Around(lambda _, h: (report(h), h)[1])


def overwriting(file):
    return lambda mean: (file.seek(0), file.truncate(), file.write(str(mean)), file.close())


def as_rows(file):
    writer = csv.writer(file)
    return lambda mean: writer.writerow([mean])


@pytest.mark.parametrize("opener", [open, gzip.open])
@pytest.mark.parametrize("recorder", [lambda it: functools.partial(print, file=it), overwriting, as_rows])
def test_a_module_that_logs_now_and_then_is_refused_and_its_open_file_is_left_alone(
    tmp_path, opener, recorder
):
    with opener(tmp_path / "means", "wt") as file:
        file.write("before ")
        assert_refused(counting(recorder(file)), r"changes \['calls'\].*keep a count or a total in a buffer")
        file.write("after")
    with opener(tmp_path / "means", "rt") as file:
        assert file.read() == "before after"


def in_a_thread(make, path, count):
    thread = make(target=path.write_text, args=[str(count)])
    thread.start()
    thread.join()


RECORD = logging.makeLogRecord({"msg": "counted"})
WRITERS = {
    "temporary file": lambda path, _: tempfile.mkstemp(dir=path.parent),
    "link": lambda path, _: os.symlink("nowhere", path),
    "late file": lambda path, count: path.open("a").write(str(count)),
    "wrapped file": lambda path, count: gzip.open(path, "at").write(str(count)),  # noqa: SIM115
    "new handler": lambda path, _: logging.FileHandler(path),
    "late handler": lambda path, count: logging.FileHandler(path, delay=True).emit(RECORD),
    "memoized file": lambda path, count: functools.cache(path.open)("a").write(str(count)),
    "thread": functools.partial(in_a_thread, threading.Thread),
    "timer": functools.partial(in_a_thread, lambda target, args: threading.Timer(0, target, args)),
    "native code": lambda path, count: pyarrow.parquet.write_table(pyarrow.table({"n": [count]}), path),
}


@pytest.mark.parametrize("name", WRITERS)
def test_no_later_call_is_acted_out_so_nothing_is_written(tmp_path, name):
    assert_refused(counting(functools.partial(WRITERS[name], tmp_path / "count")), "no step would")
    assert not os.listdir(tmp_path)


def test_nor_printed_sent_queued_or_inserted(capfd):
    def report(count):
        print(count)
        jobs.put(count)
        ours.sendall(str(count).encode())
        database.execute("INSERT INTO counts VALUES (?)", [count])

    (ours, theirs), jobs = socket.socketpair(), queue.Queue()
    with ours, theirs, contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.execute("CREATE TABLE counts (count)")
        assert_refused(counting(report), "no step would")
        ours.sendall(b"end")
        assert theirs.recv(100) == b"end" and not database.execute("SELECT * FROM counts").fetchall()
    assert jobs.empty() and not capfd.readouterr().out


@pytest.mark.parametrize("example", [EXAMPLE, torch.rand(5, 4)], ids=["meta", "real"])
def test_what_every_call_prints_has_no_value_in_it(capfd, example):
    hooks = sys.gettrace(), sys.getprofile()
    load(reporting(lambda h: print(h, f"{h.mean().item()}", 2 * h.sum().item(), h[0].tolist())), example)
    printed = capfd.readouterr().out
    assert "tensor(...) ... ... [..., ..., ..., ...]" in printed and "0." not in printed
    assert (sys.gettrace(), sys.getprofile()) == hooks


SERIALIZERS = {
    "json": lambda path, mean: path.write_text(json.dumps(mean)),
    "format": lambda path, mean: path.write_text(f"{mean:.3f}"),
    "native code": WRITERS["native code"],
}


@pytest.mark.parametrize("is_caught", [False, True])
@pytest.mark.parametrize("name", SERIALIZERS)
def test_a_log_that_needs_the_number_itself_is_refused(tmp_path, name, is_caught):
    def report(h):
        with contextlib.suppress(*[Exception] * is_caught):
            SERIALIZERS[name](tmp_path / "mean", h.mean().item())

    assert_refused(reporting(report), "return what is to be logged")
    assert not os.listdir(tmp_path)


@pytest.mark.parametrize("is_caught", [False, True])
def test_a_forward_pass_that_saves_is_refused(tmp_path, is_caught):
    def save(h):
        with contextlib.suppress(*[Exception] * is_caught):
            torch.save(h, tmp_path / "h")

    assert_refused(reporting(save), "calls torch.save")
    assert not os.listdir(tmp_path)


def test_a_handler_that_the_forward_pass_makes_still_logs_afterwards(capsys, monkeypatch):
    monkeypatch.setattr(logging.root, "handlers", [])
    load(Around(lambda _, h: (logging.info("called"), h)[1]))
    logging.error("later")
    assert "later" in capsys.readouterr().err


def test_another_thread_still_logs(capsys):
    def report():
        logger.error("logged")
        print("printed", file=sys.stderr)
        calls.put(None)

    def middle(_, h):
        thread = threading.Thread(target=report)
        thread.start()
        thread.join()
        return h

    logger, calls = logging.Logger("other"), queue.SimpleQueue()
    logger.addHandler(logging.StreamHandler())
    load(Around(middle))
    assert capsys.readouterr().err == "logged\nprinted\n" * calls.qsize() != ""


def test_a_profiler_goes_on_after_a_load():
    with cProfile.Profile() as profile:
        load(reporting(id))
        os.getppid()
    assert any("getppid" in str(it.code) for it in profile.getstats())


STAMPING = """
import datetime, time, uuid

def write(*_):
    return len(f"{time.time()} {datetime.datetime.now()} {uuid.uuid4()}")

info = write

def flush():
    pass
"""


def by_print(_, h):
    print("mean", h.mean())
    return h


def by_a_library(self, h):
    self.logger.info(f"mean {h.mean()}")
    self.console.log(h.mean())
    return h


@pytest.mark.parametrize("middle", [by_print, by_a_library])
def test_a_stream_or_a_logger_may_read_the_clock_and_draw_ids_as_jupyters_does(middle):
    library = type(sys)("stamping")
    exec(STAMPING, vars(library))
    console = rich.console.Console()
    with contextlib.redirect_stdout(library):
        assert_trains_as_in_pytorch(
            lambda: Around(middle, lambda self: vars(self).update(logger=library, console=console))
        )


def test_what_a_file_has_not_yet_flushed_is_kept(tmp_path):
    with (tmp_path / "log").open("w") as file:
        file.write("before ")
        assert_refused(counting(lambda count: (file.write(str(count)), file.flush())), "no step would")
        load(reporting(lambda _: print(end="", file=file)))
        file.write("after")
    assert (tmp_path / "log").read_text() == "before after"


def test_a_monitor_of_the_garbage_collector_is_not_taken_for_the_module():
    def monitor(*_):
        times.append(time.monotonic())

    times = []
    gc.callbacks.append(monitor)
    try:
        load(reporting(lambda _: [[] for _ in range(10_000)]))
    finally:
        gc.callbacks.remove(monitor)
    assert times and gc.isenabled()
