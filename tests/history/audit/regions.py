"""Two labs, of which one is the other's standby, and the faults that concern both.

A forced promotion comes only once the standby has all that was saved, so that every promise of one
cluster still holds. tests/cluster/regions_test.cpp has those that lose commits.
"""

import contextlib
import time
from collections.abc import Callable, Iterator

from .faults import Nemesis
from .lab import ETCD, Lab, Status
from .network import Namespaces
from .records import Fault

WITHIN_A_REGION = ["kill_primary", "pause_primary", "empty_disk_sync", "switchover", "kill_all",
                   "lose_unsaved_tail", "lose_etcd"]


class RegionNemesis(Nemesis):
    """`lab` is the region in charge, and `standby` the other."""

    def __init__(self, lab: Lab, standby: Lab, seed: int):
        super().__init__(lab, seed)
        self.standby = standby
        both: list[Callable[[], None]] = [
            self.switch_regions, self.broken_switch, self.lose_root_of_standby,
            self.empty_disk_of_standby, self.kill_standby, self.lose_region]
        if isinstance(lab.network, Namespaces):
            both += [self.cut_regions, self.switch_across_a_cut]
        self.faults = {name: self.faults[name] for name in WITHIN_A_REGION}
        self.faults |= {fault.__name__: fault for fault in both}
        self.by_default = list(self.faults)

    def is_whole(self, status: list[Status], saved: int) -> bool:
        self.standby.revive_crashed()
        return super().is_whole(status, saved) and all(
            node["is_standby"] and node["serving"] and node["trusted"] and node["current"]
            and node["published"] >= saved for node in self.standby.status())

    def promote(self, lab: Lab, *options: str) -> None:
        """As an operator would, until it says that it is done."""
        def works() -> bool:
            done = lab.baton("promote", *options)
            self.lab.note(f"promote {lab.name}: {done.stdout.strip()} {done.stderr.strip()}")
            return done.returncode == 0
        self.wait_for(works, f"{lab.name} could not be promoted")
        if lab is self.standby:
            self.lab, self.standby = self.standby, self.lab

    def switch_regions(self) -> None:
        self.promote(self.standby)

    def broken_switch(self) -> None:
        """The command dies, and a node or a whole etcd fails. Either region then takes the turn."""
        lab = self.chance.choice([self.lab, self.standby])
        victims = self.chance.choice([ETCD, self.roles["primary"], lab.nodes[:1], lab.nodes])
        with self.standby.started("promote", "--warm-seconds=0") as command:
            self.await_handover()
            if self.chance.random() < 0.7:
                command.kill()
            lab.end(*victims)
            self.linger(0, 3)
            lab.start(*victims)
        self.finish_switch()

    def await_handover(self) -> None:
        self.watch_for("to hand over to the standby", *self.roles["primary"])()
        self.linger(0, self.chance.choice([0.1, 0.6]))

    def finish_switch(self) -> None:
        """A region that says that it is in charge may yet learn that it has handed over."""
        wanted = self.chance.choice([self.lab, self.standby])
        self.linger(3, 4)
        self.promote(wanted)

    def lose_root_of_standby(self) -> None:
        roots = [node["name"] for node in self.standby.status() if "/" in node["upstream"]]
        self.standby.end(*roots)
        with self.killed(self.one("primary")) if self.chance.random() < 0.5 else self.killed():
            self.linger(0, 3)
        self.standby.start(*roots)

    def empty_disk_of_standby(self) -> None:
        self.standby.end(name := self.chance.choice(self.standby.nodes))
        self.standby.empty_disk(name)
        self.standby.start(name)

    def kill_standby(self) -> None:
        self.standby.end(*self.standby.nodes, *ETCD)
        self.linger(0, 3)
        self.standby.start(*self.standby.nodes, *ETCD)

    def lose_region(self) -> None:
        """The old primary has commits that were never saved, and must set them aside."""
        old, primary = self.lab, self.one("primary")
        began = time.monotonic()
        old.end(*(name for name in old.nodes if name != primary))
        self.linger(0.3, 0.6)
        self.wait_for(lambda: max(int(node["durable"]) for node in self.standby.status())
                      >= int(self.status_of(primary)["saved"]),
                      "the standby did not get the last log")
        old.end(primary, *ETCD)
        self.promote(self.standby, "--force")
        self.linger(0, 2)
        old.start(*ETCD, *old.nodes)
        self.wait_until_whole()
        self.lab.journal.add(Fault("recover", began, time.monotonic(), passed_over_an_epoch=True))

    @contextlib.contextmanager
    def regions_apart(self) -> Iterator[None]:
        network = self.lab.network
        assert isinstance(network, Namespaces)
        one, other = ([lab.host(name) for name in lab.nodes + ETCD]
                      for lab in (self.lab, self.standby))
        self.lab.note("cut the regions apart")
        network.drop(one, other)
        network.drop(other, one)
        yield
        network.heal()
        self.lab.note("heal")

    def cut_regions(self) -> None:
        with self.regions_apart():
            self.linger(1, 4)
            with self.killed(self.one("primary")):
                self.linger(1, 3)

    def switch_across_a_cut(self) -> None:
        with self.standby.started("promote", "--warm-seconds=0"):
            self.await_handover()
            with self.regions_apart():
                self.linger(1, 5)
        self.finish_switch()
