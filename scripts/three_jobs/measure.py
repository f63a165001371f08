"""Checks and times the jobs of `jobs.py`: `python scripts/three_jobs/measure.py JOB [--explain]`.

A job's variants take turns with NumPy, on one local cluster. NumPy has one core.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import argparse
import time
from collections import deque
from pathlib import Path

import numpy as np
from jobs import COMPUTE_TASKS, JOBS, MACHINES, PARAMETER_TASKS

import stepwise as sw

CHECKED_STEPS = 5
IN_FLIGHT = 16


def answer(session, job):
    return np.concatenate([session.read(variable) for variable in job.answer])


def check(session, step, job):
    """Runs the first steps, whose answer must equal a serial run's and be close to NumPy's."""
    with sw.serial() as serial:
        serial_step = serial.compile(job.fetch, job.updates)
        for index in range(CHECKED_STEPS):
            step.run(job.feeds(index))
            serial_step.run(job.feeds(index))
            expected = job.numpy_step(index)
        found = answer(session, job)
        assert found.tobytes() == answer(serial, job).tobytes()
    assert np.allclose(found, expected, atol=1e-2), np.abs(found - expected).max()
    return np.abs(found - expected).max()


def totals(cluster):
    """The bytes that machines have sent each other, and the processor seconds of every process."""
    time.sleep(1.5)  # The bytes come with the next heartbeat.
    sent = sum(machine["sent_bytes"] for machine in cluster.status()["machines"])
    ticks = 0
    for node in cluster.nodes():
        fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    return np.array([sent, ticks / os.sysconf("SC_CLK_TCK") + time.process_time()])


def run_for(seconds, step, job):
    """Keeps steps in flight, and returns how many ran and how long they took."""
    began, count, pending = time.monotonic(), 0, deque()
    while time.monotonic() - began < seconds:
        pending.append(step.submit(job.feeds(count)))
        count += 1
        if len(pending) == IN_FLIGHT:
            pending.popleft().result()
    for future in pending:
        future.result()
    return count, time.monotonic() - began


def time_numpy(job, count=10):
    began, used = time.monotonic(), time.thread_time()
    for index in range(count):
        job.numpy_step(index)
    seconds, used = time.monotonic() - began, time.thread_time() - used
    print(f"numpy: {count / seconds:.1f} steps/s, {used / count * 1e3:.1f} CPU ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=JOBS)
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--explain", action="store_true")
    options = parser.parse_args()
    build, variants = JOBS[options.job]
    with sw.local(PARAMETER_TASKS, COMPUTE_TASKS, MACHINES) as cluster:
        compiled = {}
        for variant in variants:
            job, session = build(variant), cluster.session(variant)
            step = session.compile(job.fetch, job.updates)
            predicted = step.predicted_seconds
            error = check(session, step, job)
            print(f"{variant}: first predicted {predicted * 1e3:.1f} ms; off NumPy by {error:.1e}")
            run_for(options.seconds, step, job)  # The planner measures it, and may plan it again.
            compiled[variant] = step, job
        for _ in range(3):
            for variant, (step, job) in compiled.items():
                before = totals(cluster)
                count, seconds = run_for(options.seconds, step, job)
                modelled, predicted = step.modelled_seconds, step.predicted_seconds
                sent, used = (totals(cluster) - before) / count
                print(
                    f"{variant}: {count / seconds:.1f} steps/s, {sent / 1e3:,.0f} kB, "
                    f"{used * 1e3:.1f} CPU ms; {seconds / count * 1e3:.1f} ms, "
                    f"modelled {modelled * 1e3:.1f}, predicted {predicted * 1e3:.1f}"
                )
            time_numpy(job)
        if options.explain:
            for variant, (step, _) in compiled.items():
                print(f"\n{variant}\n{step.explain()}")


if __name__ == "__main__":
    main()
