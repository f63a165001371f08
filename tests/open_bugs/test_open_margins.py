"""What a user can hold beyond a quota or a task's memory."""

import re
from pathlib import Path

import numpy as np
from known_issues import expect_fixed, known_issue
from troubles import error_of
from waiting import eventually

import stepwise as sw

MIB = 1 << 20


@known_issue("pending_gradients_of_steps_in_flight_pass_a_quota")
def test_no_step_commits_pending_gradients_beyond_a_quota():
    """The table takes 8 MB, and so does each step's gradient. So not even one has room."""
    g = sw.Graph()
    found = g.variable("table", (32_000, 64))[g.input("ids", (32_000,), "int64")]
    update = sw.optim.SGD(0.1).minimize(sw.square(found - 1).mean(), delay=4)
    with sw.local(1, 1, 2, tls=True) as cluster:
        cluster.allow(user="bob", memory=14_000_000)
        step = cluster.session("bob", user="bob").compile(updates=update)
        error = error_of(sw.fit, step, lambda _: {"ids": np.arange(32_000)}, steps=100, final_save=False)
        assert "memory quota" in str(error)
        pending = step.session.apply_pending(step)
        expect_fixed(pending == 0, f"{8 + 8 * pending} MB under a quota of 14")


@known_issue("saves_and_reads_take_a_full_task_past_its_memory")
def test_a_full_task_stays_within_its_memory_while_it_is_saved_and_read():
    def mib(field):
        return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10

    with sw.local(1, 1, machines=2, parameter_memory="32MiB", compute_memory="4MiB") as cluster:
        pid = eventually(lambda: cluster.nodes("parameter")[0].pid)
        before, g, session = mib("VmHWM") - mib("RssFile"), sw.Graph(), cluster.session()
        table = g.variable("table", (28, MIB // 4), init=1.0, shards=1)
        session.compile(updates=table.scatter_add(g.input("row", (1,), "int64"), 1.0)).run({"row": [0]})
        session.save(full=True)
        assert session.read(table, [0] * 30).all()
        # The program's own pages are no user's doing.
        growth = mib("VmHWM") - mib("RssFile") - before
        expect_fixed(growth <= 32 + 4, f"{growth} MiB on a task of 32")
