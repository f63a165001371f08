"""What a module logs in a call with made-up counts and values reaches nothing outside it."""

import contextlib
import csv
import functools
import gzip
import logging.handlers
import os
import queue
import socket
import sqlite3
import sys
import tempfile
import threading

import pytest
from test_idioms import EXAMPLE, assert_refused
from test_questions import guarded, once_warm

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:torch.load")


def logging_by(record, then=lambda h: h):
    def middle(_, h):
        record(h.mean().item())
        return then(h)

    return guarded(once_warm, middle)


def load(module):
    sw.torch.load(module, EXAMPLE, sw.Graph())


def overwriting(file):
    return lambda mean: (file.seek(0), file.truncate(), file.write(str(mean)), file.close())


def as_rows(file):
    writer = csv.writer(file)
    return lambda mean: writer.writerow([mean])


@pytest.mark.parametrize("opener", [open, gzip.open])
@pytest.mark.parametrize("recorder", [lambda it: functools.partial(print, file=it), overwriting, as_rows])
def test_a_file_that_is_already_open_is_left_alone(tmp_path, opener, recorder):
    with opener(tmp_path / "means", "wt") as file:
        file.write("before ")
        load(logging_by(recorder(file)))
        file.write("after")
    with opener(tmp_path / "means", "rt") as file:
        assert file.read() == "before after"


def test_another_thread_still_writes_to_it(tmp_path):
    def record(_):
        thread = threading.Thread(target=lambda: written.append(file.write("x")))
        thread.start()
        thread.join()

    # Not a list, which would be put back as the module's state.
    written = type("Tally", (), {"append": staticmethod((counts := queue.SimpleQueue()).put)})
    with (tmp_path / "other").open("w") as file:
        load(logging_by(record))
    assert len((tmp_path / "other").read_text()) == counts.qsize() > 0


def test_nothing_is_printed(capfd):
    load(logging_by(print))
    assert not capfd.readouterr().out and sys.getprofile() is None


def test_no_temporary_file_or_link_is_left(tmp_path):
    def record(mean):
        with tempfile.NamedTemporaryFile("w", dir=tmp_path) as file:
            file.write(str(mean))
        os.symlink("nowhere", tmp_path / "latest")

    load(logging_by(record))
    assert not os.listdir(tmp_path)


@pytest.mark.parametrize("kind", [queue.Queue, queue.SimpleQueue])
def test_a_call_into_a_library_that_reports_through_a_queue_is_skipped(kind):
    def record(mean):
        handler.handle(logging.makeLogRecord({"msg": mean}))

    handler = logging.handlers.QueueHandler(kind())
    load(logging_by(record))
    assert handler.queue.empty()
    assert_refused(logging_by(record, then=lambda h: h.relu()), "later calls differ")
    record(1)
    assert handler.queue.get_nowait().msg == "1"


def test_so_is_a_function_that_is_named_as_a_log_even_in_a_bare_try():
    def log_mean(mean):
        with contextlib.suppress(BaseException):
            ours.sendall(str(mean).encode())
        database.execute("INSERT INTO means VALUES (?)", [str(mean)])

    ours, theirs = socket.socketpair()
    with ours, theirs, contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.execute("CREATE TABLE means (mean)")
        load(logging_by(log_mean))
        ours.sendall(b"end")
        assert theirs.recv(100) == b"end" and not database.execute("SELECT * FROM means").fetchall()


def test_any_other_use_of_a_database_is_refused():
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.execute("CREATE TABLE means (mean)")
        module = logging_by(lambda mean: database.execute("INSERT INTO means VALUES (?)", [str(mean)]))
        assert_refused(module, r"test_made_up_calls.py:\d+, the forward pass uses a database")
        assert not database.execute("SELECT * FROM means").fetchall()
