"""Faults of nodes, zones and the store. With two copies, only those that are promised to lose no step."""

import shutil
import subprocess
import time
from collections.abc import Sequence
from typing import ClassVar

from harness import folders, inject
from harness.network import Impairment
from judge.faults.driver import ANY_COPIES, ONE_COPY, Kind
from judge.faults.volleys import Volleys
from judge.needs import Need
from judge.site import Site
from judge.waiting import SETTLE_SECONDS, wait_until
from judge.workload import Workload
from judge.workloads.mixed import Mixed
from judge.workloads.mixed.clients import WORKSPACE

OF_THE_STORE = ["empty_store", "swap_store", "put_back_store", "hang_store", "flip_bits"]
OF_THE_STORE += ["put_back_store_and_kill_leader", "flip_bits_and_kill_leader"]
HARMLESS = ["blink", "blink_leader", "flap", "kill_compute", "kill_leader", "wipe_master", "kill_parameter"]
HARMLESS += ["kill_machine", "freeze_machine", "kill_zone", "freeze_zone", "blink_and_kill_leader"]
HARMLESS += ["move_shards", "drain"]
HARMFUL = ["rewind_master", "rewind_all_masters", "wipe_all_masters", "full_stop_and_wipe", "spoil_quorum"]
HARMFUL += [
    "kill_parameter",
    "kill_parameter_twice",
    "storm",
    "put_back_store_and_wipe",
    "flip_bits_and_wipe",
]
OF_LARGE_PLANS = ["kill_compute_machine", "freeze_compute_machine", "kill_compute_machine_and_leader"]
OF_LARGE_PLANS += ["freeze_leader"]
OF_LINKS = ["cut_link", "cut_off_machine", "cut_off_leader", "lose_packets"]


class Damage(Volleys):
    """Blinks, lost zones, and a store that is swapped, damaged or put back, in a shuffled order."""

    KINDS: ClassVar = {
        **dict.fromkeys(HARMFUL, Kind(ANY_COPIES)),
        **dict.fromkeys(HARMLESS + OF_LARGE_PLANS, Kind(ONE_COPY)),
        **dict.fromkeys(OF_LINKS, Kind(ONE_COPY, Need.CUTS)),
        **dict.fromkeys(["kill_zone", "freeze_zone"], Kind(ONE_COPY, Need.ZONES)),
        **dict.fromkeys([*OF_THE_STORE, "move_shards"], Kind(needs=Need.FOLDER | Need.SCRUBS)),
        **dict.fromkeys(HARMFUL[-2:], Kind(ANY_COPIES, Need.FOLDER | Need.SCRUBS)),
        **dict.fromkeys(
            ["empty_store", "swap_store", "hang_store"], Kind(ONE_COPY, Need.FOLDER | Need.OUTAGES)
        ),
    }

    def __init__(self, site: Site, workloads: Sequence[Workload]) -> None:
        super().__init__(site, workloads)
        self.store, self.backup = self.cluster.store, site.folder / "backup"
        self.mixed = next((it for it in workloads if isinstance(it, Mixed)), None)
        """The one workload that mends a damaged store."""

    def usual_kinds(self) -> list[str]:
        kinds = [*OF_THE_STORE, *HARMLESS, *(HARMFUL if self.can(Need.ROLLBACKS) else [])]
        return kinds + (OF_LARGE_PLANS + OF_LINKS if self.can(Need.CUTS) else [])

    def run(self) -> None:
        """Goes through the kinds in a shuffled order, and at least once through the first three.

        A shard that is lost just after a save costs no step, so `until_loss` goes on until one has.
        """
        self.prepare()
        self.back_up()
        deadline, turn, until_loss = time.monotonic() + self.options.seconds, 0, self.options.until_loss
        kinds = self.rng.sample(self.kinds, len(self.kinds))
        while time.monotonic() < deadline or turn < 3 or (until_loss and not self.mixed.has_lost_steps()):
            kind, turn = kinds[turn % len(kinds)], turn + 1
            time.sleep(self.rng.choice([1, 2, 4]))
            if not self.calms_down():
                return
            self.find_tasks()
            if self.rng.random() < 0.3:
                self.copy_disks()
            if self.rng.random() < 0.2:
                self.back_up()
            if "store" in kind or "flip_bits" in kind:
                self.note("store")
            with self.fault(kind, unsettled=True):
                getattr(self, kind)()
                self.note_healed("store")
                if self.frozen or self.dead:
                    time.sleep(self.rng.choice([0.5, 2, 5]))
                self.heal()

    def calms_down(self) -> bool:
        """Waits for all copies, unless the only workload has one, and so is promised nothing by them."""
        if list(self.workloads) == [self.mixed] and self.can(Need.ROLLBACKS):
            return True
        with self.record.call("calm") as entry:
            entry["resumed"] = wait_until(self.is_whole, SETTLE_SECONDS)
        return entry["resumed"]

    def zone(self) -> list:
        zone = self.rng.choice(sorted({machine.zone for machine in self.cluster.machines}))
        return [machine for machine in self.cluster.machines if machine.zone == zone]

    def kill_zone(self) -> None:
        self.kill(self.zone())

    def freeze_zone(self) -> None:
        self.freeze(self.zone())

    def compute_machine(self) -> list:
        return [self.rng.choice(self.workers)]

    def kill_compute_machine(self) -> None:
        self.kill(self.compute_machine())

    def freeze_compute_machine(self) -> None:
        self.freeze(self.compute_machine())

    def kill_compute_machine_and_leader(self) -> None:
        """The next leader finds a plan that has been patched, or is being."""
        leader = self.leader()
        self.kill_compute_machine()
        time.sleep(self.rng.random() * 1.5)
        self.kill(leader)

    def sever(self, nodes: list, others: list) -> None:
        """Drops what some nodes send to others, and mostly the answers too. Clients still reach all."""
        links = [(node.host, other.host) for node in nodes for other in others if node is not other]
        links += [link[::-1] for link in links] if self.rng.random() < 0.7 else []
        self.heals.append(self.cut(links))
        time.sleep(self.rng.choice([1.5, 4, 7]))

    def cut_link(self) -> None:
        self.sever([self.rng.choice(self.holders)], self.compute_machine())

    def cut_off_machine(self) -> None:
        self.sever(self.machine(), self.cluster.nodes)

    def cut_off_leader(self) -> None:
        self.sever(self.leader(), self.cluster.nodes)

    def lose_packets(self) -> None:
        if self.cluster.network.can_impair:
            nodes = self.rng.choice([self.machine, self.leader])()
            self.note("silence", nodes)
            hosts = [node.host for node in nodes]
            self.heals.append(inject.impair(self.cluster.network, hosts, Impairment(200_000, 0.03)))
            time.sleep(5)

    def pause(self, nodes: list) -> None:
        """For about as long as it takes to be suspected, and not long enough to be given up."""
        self.freeze(nodes)
        time.sleep(self.rng.uniform(0.4, 1.8))
        self.heal()

    def blink(self) -> None:
        self.pause(self.machine())

    def blink_leader(self) -> None:
        self.pause(self.leader())

    def blink_and_kill_leader(self) -> None:
        leader = self.leader()
        self.blink()
        self.kill(leader)

    def flap(self) -> None:
        nodes = self.machine()
        for _ in range(5):
            self.pause(nodes)
            time.sleep(self.rng.random() * 0.6)

    def move_shards(self) -> None:
        self.mixed.move_shards(self.rng)

    def drain(self) -> None:
        machine = self.machine()[0].name
        self.order_drain(machine, wait=10)
        self.undo_drain(machine, SETTLE_SECONDS)

    def kill_parameter_twice(self) -> None:
        self.kill_parameter()
        time.sleep(self.rng.random())
        self.kill_parameter()

    def storm(self) -> None:
        """Each fault lands on the recovery from the last."""
        kinds = ["kill_parameter", "kill_leader", "blink", "kill_compute", "rewind_master", "kill_machine"]
        for kind in self.rng.choices(kinds, k=5):
            getattr(self, kind)()
            time.sleep(self.rng.random() * 0.7)
            self.heal()
            self.find_tasks()

    def back_up(self) -> None:
        """Files come and go during the copy, as in any backup of a live folder."""
        shutil.rmtree(self.backup, ignore_errors=True)
        subprocess.run(["cp", "-a", self.store, self.backup], capture_output=True)

    def outlast(self, heal: inject.Heal) -> None:
        """The store is away, and a node may fail too."""
        self.note_store_away(is_total=True)
        time.sleep(2)
        self.rng.choice([lambda: None, self.kill_leader, self.kill_parameter])()
        time.sleep(self.rng.choice([2, 4, 14]))
        heal()

    def empty_store(self) -> None:
        self.outlast(inject.unmount_store(self.store))

    def swap_store(self) -> None:
        """Another cluster's store, with files of the same names."""
        self.outlast(inject.swap_store(self.store, self.backup))

    def hang_store(self) -> None:
        self.outlast(inject.hang_store(self.store))

    def put_back_store(self) -> None:
        with self.mixed.damaging():
            self.mixed.damage(lambda: inject.put_back(self.store, self.backup), kind="put_back")
        self.back_up()

    def put_back_store_and_kill_leader(self) -> None:
        """The new leader finds a store that lacks the newest fences and manifests."""
        with self.mixed.damaging():
            self.kill_leader()
            self.mixed.damage(lambda: inject.put_back(self.store, self.backup), kind="put_back")
        self.back_up()

    def put_back_store_and_wipe(self) -> None:
        """The save that followed the damage is all that is left."""
        self.put_back_store()
        self.full_stop_and_wipe()

    def flip_bits_and_wipe(self) -> None:
        self.flip_bits()
        self.full_stop_and_wipe()

    def flip_bits_and_kill_leader(self) -> None:
        """The leader that found the damage is not the one that saves."""
        with self.mixed.damaging():
            self.mixed.damage(self.flip_and_scrub, kind="flip")
            self.kill_leader()
        self.back_up()

    def flip_bits(self) -> None:
        with self.mixed.damaging():
            self.mixed.damage(self.flip_and_scrub, kind="flip")
        # A backup must not bring back the damage, which nobody would then know of.
        self.back_up()

    def flip_and_scrub(self) -> None:
        parts = list(folders.files(self.store, f"workspaces/{WORKSPACE}-*/parts/*/*.safetensors"))
        for part in self.rng.sample(parts, len(parts) // 4):
            inject.flip_bit(part, self.rng.randrange)
        self.mixed.scrub()
