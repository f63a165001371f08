"""What a module logs in a call with made-up counts and values reaches nothing outside it."""

import contextlib
import csv
import functools
import gc
import gzip
import logging.handlers
import os
import queue
import socket
import sqlite3
import sys
import tempfile
import threading

import pyarrow.parquet
import pytest
from known_issues import expect_fixed, known_issue
from test_idioms import EXAMPLE, Around, assert_refused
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
        # A thread that has a queue is taken for a worker, and runs.
        thread = threading.Thread(target=lambda: counts.put(file.write("x")))
        thread.start()
        thread.join()

    counts = queue.SimpleQueue()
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


@pytest.mark.parametrize("opener", [open, gzip.open])
@pytest.mark.parametrize("mode", ["wt", "wb"])
def test_what_a_file_has_not_yet_flushed_is_kept(tmp_path, opener, mode):
    line = "real\n" if mode == "wt" else b"real\n"
    with opener(tmp_path / "means", mode) as file:
        file.write(line)
        load(logging_by(lambda _: (file.write(line), file.flush())))
        file.write(line)
    with opener(tmp_path / "means", "rt") as file:
        assert file.read() == "real\n" * 2


def test_so_is_that_of_a_file_which_the_module_never_uses(tmp_path):
    with (tmp_path / "results").open("w") as file:
        # The layers of a file are found in the collector's order, and this puts the buffer first.
        buffer = file.buffer
        gc.collect()
        file.write("real")
        load(logging_by(print))
    assert buffer.closed and (tmp_path / "results").read_text() == "real"


def test_a_handler_that_the_forward_pass_makes_still_logs_afterwards(capsys, monkeypatch):
    monkeypatch.setattr(logging.root, "handlers", [])
    load(Around(lambda _, h: (logging.info("called"), h)[1]))
    logging.error("later")
    assert "later" in capsys.readouterr().err


def test_a_handler_that_opens_its_file_late_gets_no_made_up_values(tmp_path):
    logger = logging.Logger("late")
    logger.addHandler(logging.FileHandler(tmp_path / "log", delay=True))
    load(logging_by(logger.critical))
    assert not os.listdir(tmp_path)


def test_a_log_that_a_memoized_function_opens_is_real_afterwards(tmp_path):
    opened = functools.cache(lambda: (tmp_path / "log").open("a"))
    load(logging_by(lambda mean: opened().write(str(mean))))
    with opened() as file:
        file.write("real")
    assert (tmp_path / "log").read_text() == "real"


def test_its_other_logs_are_not_opened_again(tmp_path):
    opened = functools.cache(lambda name: (tmp_path / name).open("w"))
    print("real", file=opened("first"), flush=True)
    load(logging_by(lambda mean: opened("second").write(str(mean))))
    opened("first").close()
    assert (tmp_path / "first").read_text() == "real\n"


def test_a_log_that_it_wraps_is_real_afterwards(tmp_path):
    opened = functools.cache(lambda: gzip.open(tmp_path / "log", "at"))  # noqa: SIM115
    load(logging_by(lambda mean: opened().write(str(mean))))
    with opened() as file:
        file.write("real")
    assert gzip.decompress((tmp_path / "log").read_bytes()) == b"real"


def test_so_is_one_that_a_new_handler_opens(tmp_path):
    def record(mean):
        if not logger.handlers:
            logger.addHandler(logging.FileHandler(tmp_path / "log"))
        logger.error(mean)

    logger = logging.Logger("late")
    load(logging_by(record))
    record("real")
    logger.handlers[0].close()
    assert (tmp_path / "log").read_text() == "real\n"


def test_so_is_one_that_an_object_with_a_lock_opens(tmp_path):
    class Log:
        def __init__(self):
            self.lock, self.file = threading.Lock(), None

        def write(self, mean):
            self.file = self.file or (tmp_path / "log").open("a")
            self.file.write(str(mean))

    log = Log()
    load(logging_by(log.write))
    log.write("real")
    log.file.close()
    assert (tmp_path / "log").read_text() == "real"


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


def counting(report):
    def middle(self, h):
        self.calls += 1
        if self.calls % 1000 == 0:
            report(self.calls)
        return h

    return Around(middle, lambda self: vars(self).update(calls=0))


@pytest.mark.parametrize("make", [threading.Thread, lambda target, args: threading.Timer(0, target, args)])
def test_a_thread_that_the_forward_pass_starts_writes_no_made_up_values(tmp_path, make):
    def report(count):
        thread = make(target=(tmp_path / "count").write_text, args=[str(count)])
        thread.start()
        thread.join()

    load(counting(report))
    assert not os.listdir(tmp_path)
    report(1)
    assert (tmp_path / "count").read_text() == "1"


def test_a_wait_for_such_a_thread_is_skipped_or_refused():
    def report(_):
        is_done = threading.Event()
        threading.Thread(target=is_done.set).start()
        return is_done.wait()

    def log_count(count):
        report(count)

    load(counting(log_count))
    assert_refused(counting(report), "waits for a thread")


def test_a_worker_that_it_starts_lives_on():
    class Writer:
        def __init__(self):
            self.jobs, self.thread = queue.Queue(), None

        def log(self, count):
            if self.thread is None:
                self.thread = threading.Thread(target=self.work, daemon=True)
                self.thread.start()
            self.jobs.put(count)

        def work(self):
            written.put(self.jobs.get())

    writer, written = Writer(), queue.SimpleQueue()
    load(counting(writer.log))
    writer.log("real")
    assert written.get(timeout=60) == "real"


def test_so_does_one_that_has_no_queue():
    class Writer:
        def __init__(self):
            self.has_lines, self.lines, self.thread = threading.Condition(), [], None

        def log(self, line):
            if self.thread is None:
                self.thread = threading.Thread(target=self.work, daemon=True)
                self.thread.start()
            with self.has_lines:
                self.lines.append(line)
                self.has_lines.notify()

        def work(self):
            with self.has_lines:
                self.has_lines.wait_for(lambda: "real" in self.lines)
            is_written.set()

    writer, is_written = Writer(), threading.Event()
    load(counting(writer.log))
    writer.log("real")
    assert is_written.wait(60)


def test_a_thread_that_is_kept_can_be_joined():
    started = functools.cache(lambda: ((thread := threading.Thread(target=int)).start(), thread)[1])
    load(counting(lambda _: started()))
    started().join()


def test_a_job_that_releases_a_lock_is_done():
    def report(_):
        if lock.acquire(timeout=60):
            threading.Thread(target=lambda: lock.release()).start()

    lock = threading.Lock()
    load(counting(report))
    assert lock.acquire(timeout=60)


@known_issue("torch_load_logs_made_up_values")
def test_native_code_writes_no_made_up_values(tmp_path):
    def report(count):
        pyarrow.parquet.write_table(pyarrow.table({"count": [int(count)]}), tmp_path / "count")

    with contextlib.suppress(sw.torch.UnsupportedModel):
        load(counting(report))
    expect_fixed(not os.listdir(tmp_path), "a made-up count was written")
