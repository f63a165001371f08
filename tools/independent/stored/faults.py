"""Storms, in which the store fails along with the nodes; and ambushes, just after a confirmation."""

import itertools
import subprocess
import time
from pathlib import Path

from harness import inject
from harness.cluster import Cluster
from harness.gate import Gate

from ..faults import WEIGHTS, Faults
from .clerks import Clerk

OUTLASTING_THE_BOUND = 36
STORE_FAULTS = ("freeze_store", "shut_store", "mute_store")
AMBUSHES = ("rewind_all_masters", "wipe_all_masters", "full_stop_and_rewind", "full_stop_and_wipe")


class StoreFaults(Faults):
    def __init__(
        self, cluster: Cluster, folder: Path, seed: int, server: subprocess.Popen, gate: Gate
    ) -> None:
        super().__init__(cluster, folder, seed, None)
        self.server, self.gate = server, gate
        self.heal_store: inject.Heal = inject.nothing

    def alternate(self, seconds: float, clerks: list[Clerk], storms: bool) -> None:
        """Each clerk is ambushed alone in its turn, since another's change could give the old disks away."""
        deadline = time.monotonic() + seconds
        turns = itertools.cycle(self.rng.sample(clerks, len(clerks)))
        holds = itertools.cycle([4, OUTLASTING_THE_BOUND, 1, 10, 1, 4, 10])
        if storms:
            self.outage()
        while time.monotonic() < deadline:
            self.ambush([next(turns)], self.rng.choice(AMBUSHES))
            if storms:
                self.storm(next(holds))

    def inflict(self, kind: str) -> None:
        print(f"{time.monotonic():.3f} {kind}", file=self.journal)
        if kind in STORE_FAULTS:
            self.harms.note("store")
        getattr(self, kind)()

    def ambush(self, clerks: list[Clerk], kind: str) -> None:
        for clerk in clerks:
            clerk.insist(clerk.look)
        self.find_tasks()
        self.copy_disks()
        for clerk in clerks:
            clerk.insist(clerk.change)
        self.inflict(kind)
        self.heal()
        for clerk in clerks:
            clerk.insist(clerk.look)

    def outage(self) -> None:
        """The store alone is silent, so no other fault cuts a wait short."""
        time.sleep(2)
        self.inflict("freeze_store")
        time.sleep(OUTLASTING_THE_BOUND)
        self.heal()

    def storm(self, hold: float) -> None:
        time.sleep(self.rng.uniform(2, 5))
        self.find_tasks()
        kinds = self.rng.choices(list(WEIGHTS), list(WEIGHTS.values()), k=self.rng.choice([1, 2]))
        kinds.insert(self.rng.randint(0, len(kinds)), self.rng.choice(STORE_FAULTS))
        for kind in kinds:
            self.inflict(kind)
            time.sleep(self.rng.choice([0, 0.05, 0.5]))
        # The nodes mostly come back first, and must recover without the store.
        if self.rng.random() < 0.7:
            super().heal()
        time.sleep(hold)
        self.heal()

    def heal(self) -> None:
        self.heal_store()
        self.harms.note_healed("store")
        super().heal()

    def freeze_store(self) -> None:
        self.heal_store = inject.freeze_server(self.server)

    def shut_store(self) -> None:
        self.heal_store = inject.close_gate(self.gate, "shut")

    def mute_store(self) -> None:
        self.heal_store = inject.close_gate(self.gate, "mute")

    def full_stop_and_rewind(self) -> None:
        self.full_stop()
        self.rewind_all_masters()
