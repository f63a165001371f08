"""What crosses between a cluster's machines."""

import time

import numpy as np
from waiting import eventually


def settled_traffic(cluster) -> dict[str, np.ndarray]:
    """Each machine's socket counts, once its heartbeats have stopped bringing news of tensors."""

    def counts():
        return {
            m["name"]: np.array([m["sent_bytes"], m["received_bytes"]]) for m in cluster.status()["machines"]
        }

    def quiet():
        before = counts()
        time.sleep(2)
        return all((now - before[name]).max() < 4096 for name, now in counts().items())

    eventually(quiet)
    return counts()
