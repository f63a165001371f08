"""A running cluster, whose faults come from someone else."""

import time

from judge.faults.driver import ANY_COPIES, Driver
from judge.report import say
from judge.waiting import PATIENCE, in_background


class Outside(Driver):
    """With --connect. The first tenth of the time must have no faults, and the rest are up to you."""

    def run(self) -> None:
        self.record.note("clock", unix=time.time())
        say(f"recording in {self.site.folder}; no faults yet")
        time.sleep(self.options.seconds / 10)
        self.await_mending()
        with self.record.call("fault", kind="outside", may_lose=ANY_COPIES):
            say("faults may begin")
            time.sleep(self.options.seconds * 0.9)
            say("faults must be over")
            self.await_mending()

    def await_mending(self) -> None:
        for workload in self.workloads:
            workload.await_mending()

    def survey(self) -> None:
        # A survey may insist, and so wait for ever on a cluster that is gone.
        for workload in self.workloads:
            in_background(workload.survey).result(PATIENCE)
