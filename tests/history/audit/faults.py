"""The faults. Each starts from a whole cluster, and docs/cluster.md says that it survives them.

The seed fixes their order, victims' roles and lengths. It cannot fix the timing of real processes.
"""

import contextlib
import errno
import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import partial

from . import statements
from .disks import LoopDisks
from .lab import ETCD, FILE_KINDS, PATIENCE_SECONDS, WAYS_OF_DAMAGE, Lab, Status
from .network import Namespaces
from .recorder import on_primary
from .records import Fault, Incident

ROLES = ["primary", "sync", "replica"]
SILENCE_SECONDS = 2
LEASE_SECONDS = 60
VOTER_REPLACED_SECONDS = 10
SHARDS = 64
SHARDS_REBUILT_SECONDS = 10
NODES_WITHOUT_A_RELAY = 5
LOG_IN_MEMORY_BYTES = 2 << 20  # With up to 64 MB for a node.
COPY_BEGINS = "replacing this node's data with a copy from "
DISK_FULL = "53100"
PAGE_AWAY = "58030"


class Stuck(Exception):
    """The cluster did not become whole again."""


def has_every_copy(status: list[Status], wanted: int) -> bool:
    copies = Counter(shard for node in status for shard in node["shards"])
    return (list(copies.values()) == [wanted] * SHARDS
            and not any(node["shards_to_copy"] for node in status))


def needs_recovery(status: list[Status]) -> bool:
    return any("disks are empty or old" in node["detail"] for node in status)


class Nemesis:
    def __init__(self, lab: Lab, seed: int):
        self.lab = lab
        self.chance = random.Random(seed)
        self.roles: dict[str, list[str]] = {}
        self.may_cause: set[str] = set()  # By the fault in hand.
        self.epoch = 0  # When the cluster was last whole.
        self.recovery_began = self.recovery_ended = 0.0  # Its first command, and its last.
        has_relay = len(lab.nodes) - len(lab.servers) - len(lab.borrowers) > NODES_WITHOUT_A_RELAY
        roles = (ROLES + ["relay"] * has_relay + ["pages"] * bool(lab.servers)
                 + ["borrower"] * bool(lab.borrowers))
        self.faults: dict[str, Callable[[], None]] = {
            f"{fault.__name__}_{role}": partial(fault, role) for role in roles
            for fault in (self.kill, self.pause, self.restart, self.empty_disk, self.old_disk,
                          self.crash_loop)}
        whole = [self.kill_all, self.kill_all_and_empty_a_disk, self.kill_all_and_age_a_disk,
                 self.lose_unsaved_tail, self.pause_both_syncs, self.lose_etcd_member,
                 self.lose_etcd, self.second_failure, self.replace_voter, self.switchover,
                 self.broken_switchover, self.rolling_restart, self.lapse_lease,
                 self.broken_start, self.broken_replay, self.broken_copy, self.broken_recover]
        if isinstance(lab.network, Namespaces):
            self.faults |= {f"{fault.__name__}_{role}": partial(fault, role) for role in roles
                            for fault in (self.isolate, self.cut_one_way)}
            whole += [self.cut_one_link, self.split_at_random, self.isolate_two_primaries]
        if isinstance(lab.network, Namespaces) and lab.zones:
            self.faults |= {f"cut_off_zone_of_{role}": partial(self.cut_off_zone_of, role)
                            for role in ("primary", "sync")}
        if isinstance(lab.disks, LoopDisks):
            self.faults |= {f"{fault.__name__}_{role}": partial(fault, role) for role in roles
                            for fault in (self.power_loss, self.hang_disk, self.fill_disk,
                                          self.fail_disk, self.outlast_full_disk)}
            whole += [self.power_loss_everywhere, self.power_loss_and_empty_primary]
        if has_relay:
            whole += [self.lose_relay_and_primary]
        if lab.borrowers:
            whole += [self.lose_borrower_and_primary, self.outrun_borrower]
        if lab.servers:
            whole += [self.lose_page_server, self.lose_every_page_server,
                      self.lose_page_server_and_primary]
        self.faults |= {fault.__name__: fault for fault in whole}
        self.by_default = list(self.faults)
        self.faults["damage_pages"] = self.damage_pages
        self.faults["damage_needed_log"] = self.damage_needed_log
        self.faults["damage_surely_needed_log"] = partial(self.damage_needed_log, surely=True)
        self.faults |= {f"damage_{kind}_{state}_{role}": partial(self.damage, kind, state, role)
                        for kind in FILE_KINDS for state in ("running", "stopped") for role in roles
                        if lab.servers or kind != "shards"}

    def survives(self, names: Iterable[str]) -> bool:
        """Inject those faults in turn, for as long as the cluster becomes whole again."""
        try:
            for name in names:
                self.inject(name)
        except Stuck as stuck:
            self.lab.journal.add(Incident(str(stuck)))
            return False
        return True

    def inject(self, name: str) -> None:
        self.linger(0.5, 1.5)
        self.lab.note(f"--- {name}, with {self.roles}")
        start = time.monotonic()
        self.may_cause = set()
        self.faults[name]()
        self.wait_until_whole()
        self.lab.journal.add(Fault(name, start, time.monotonic(), name == "lapse_lease",
                                   sorted(self.may_cause)))

    def wait_until_whole(self, intact: list[str] | None = None) -> None:
        """`intact` names the voters to vouch for, should the cluster ask for an operator."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        saved = max(node["saved"] for node in self.lab.status())
        while not self.is_whole(status := self.lab.status(), saved):
            self.lab.revive_crashed()
            if time.monotonic() > deadline:
                for node in status:
                    if not node["serving"]:
                        self.lab.save_stacks(node["name"], self.lab.running[node["name"]].pid)
                raise Stuck("the cluster did not become whole: " + "; ".join(
                    f"{node['name']} is {node['role']} ({node['detail']})" for node in status))
            if intact and needs_recovery(status):
                self.operate(*self.begin_recovery(intact))
                self.recovery_ended = time.monotonic()
            time.sleep(0.1)
        epoch, self.epoch = self.epoch, status[0]["epoch"]
        if self.recovery_began:
            self.lab.journal.add(Fault("recover", self.recovery_began, self.recovery_ended,
                                       passed_over_an_epoch=self.epoch > epoch + 1))
            self.recovery_began = 0

    def begin_recovery(self, intact: list[str]) -> list[str]:
        """Returns the command. However many it takes to open the cluster, they are one recovery."""
        self.recovery_began = self.recovery_began or time.monotonic()
        return ["recover", "--trust", ",".join(intact)]

    def learn_roles(self, status: list[Status]) -> None:
        self.roles = {role: [node["name"] for node in status
                             if node["role"] == role and node["name"] not in self.lab.borrowers]
                      for role in [*ROLES, "pages"]}
        upstreams = {node["upstream"] for node in status}
        self.roles["borrower"] = [*self.lab.borrowers, *sorted(upstreams & {*self.lab.borrowers})]
        relays = [name for name in self.roles["replica"] if name in upstreams]
        self.roles["relay"] = relays or self.roles["replica"]

    def is_whole(self, status: list[Status], saved: int) -> bool:
        self.learn_roles(status)
        return (all(node["serving"] and node["trusted"] for node in status)
                and min(node["published"] for node in status) >= saved
                and len({node["epoch"] for node in status}) == 1
                and (len(self.roles["primary"]), len(self.roles["sync"])) == (1, 2)
                and (not self.lab.servers or has_every_copy(status, self.lab.page_copies)))

    def operate(self, *arguments: str) -> None:
        done = self.lab.baton(*arguments)
        self.lab.note(f"{arguments}: {done.stdout.strip()} {done.stderr.strip()}")

    def one(self, *roles: str) -> str:
        return self.chance.choice([name for role in roles for name in self.roles[role]])

    def voters(self) -> list[str]:
        return self.roles["primary"] + self.roles["sync"]

    def linger(self, least: float, most: float) -> None:
        time.sleep(self.chance.uniform(least, most))

    @contextlib.contextmanager
    def killed(self, *names: str, gently: bool = False) -> Iterator[None]:
        self.lab.end(*names, gently=gently)
        self.put_away(*names)
        yield
        self.lab.start(*names)

    @contextlib.contextmanager
    def paused(self, *names: str) -> Iterator[None]:
        self.lab.send(signal.SIGSTOP, *names)
        self.put_away(*names)
        yield
        self.lab.send(signal.SIGCONT, *names)

    def put_away(self, *names: str) -> None:
        if self.lab.servers and len(set(names) & set(self.lab.servers)) >= self.lab.page_copies:
            self.may_cause.add(PAGE_AWAY)
        if self.lab.borrowers and not self.lab.servers and (
                set(self.lab.nodes) - set(self.lab.borrowers) <= set(names)):
            self.may_cause.add(PAGE_AWAY)

    def killed_or_paused(self, *names: str) -> contextlib.AbstractContextManager[None]:
        return self.killed(*names) if self.chance.random() < 0.5 else self.paused(*names)

    def kill(self, role: str) -> None:
        with self.killed(self.one(role)):
            self.linger(0, self.chance.choice([0, 2]))

    def pause(self, role: str) -> None:
        with self.paused(self.one(role)):
            self.linger(*self.chance.choice([(0.8, 2.5), (4, 6), (4, 6)]))

    def restart(self, role: str) -> None:
        with self.killed(self.one(role), gently=True):
            self.linger(0, 1)

    def empty_disk(self, role: str) -> None:
        with self.killed(name := self.one(role)):
            self.lab.empty_disk(name)
        if self.chance.random() < 0.5:  # Once more, while it catches up.
            self.linger(0, 0.7)
            self.lab.end(name)
            self.lab.start(name)

    def crash_loop(self, role: str) -> None:
        """Kills it again and again as it starts, half the time from an empty disk."""
        with self.killed(name := self.one(role)):
            if self.chance.random() < 0.5:
                self.lab.empty_disk(name)
        for longest in (0.03, 0.06, 0.1, 0.2, 0.4, 0.8, 1.5):
            self.linger(0, longest)
            self.lab.end(name)
            self.lab.start(name)

    def old_disk(self, role: str) -> None:
        name = self.with_a_copied_disk(role)
        with self.killed(name):
            self.lab.put_back_disk(name)

    def with_a_copied_disk(self, role: str) -> str:
        with self.killed(name := self.one("sync" if role == "primary" else role)):
            self.lab.copy_disk(name)
        self.wait_until_whole()
        if role == "primary":
            self.operate("switchover", "--to", name)
            self.wait_until_whole()
        self.linger(0.5, 2)
        return name

    def kill_all(self) -> None:
        self.lab.end(*self.lab.nodes, *ETCD)
        self.put_away(*self.lab.nodes)
        for name in self.chance.sample(self.lab.nodes + ETCD, len(self.lab.nodes + ETCD)):
            self.lab.start(name)
            self.linger(0, 0.3)

    def kill_all_and_spoil(self, name: str, spoil: Callable[[str], None]) -> None:
        with self.killed(*self.lab.nodes):
            spoil(name)
        self.wait_until_whole(intact=[voter for voter in self.voters() if voter != name])

    def kill_all_and_empty_a_disk(self) -> None:
        self.kill_all_and_spoil(self.one("primary", "sync"), self.lab.empty_disk)

    def kill_all_and_age_a_disk(self) -> None:
        name = self.with_a_copied_disk(self.chance.choice(["primary", "sync"]))
        self.kill_all_and_spoil(name, self.lab.put_back_disk)

    def lose_unsaved_tail(self) -> None:
        """The primary appends commits that nobody else gets, and then loses them."""
        primary, syncs = self.one("primary"), self.roles["sync"]
        with self.killed(*syncs):
            self.linger(0.1, 1)
            self.lab.end(primary)
            self.lab.empty_disk(primary)
        self.lab.start(primary)
        self.wait_until_whole(intact=syncs)

    def pause_both_syncs(self) -> None:
        with self.paused(*self.roles["sync"]):
            self.linger(0.5, 4)

    def lose_etcd_member(self) -> None:
        with self.killed_or_paused(self.chance.choice(ETCD)), self.killed(self.one("primary")):
            self.linger(2, 4)

    def lose_etcd(self) -> None:
        with self.killed_or_paused(*self.chance.sample(ETCD, self.chance.randint(2, 3))):
            self.linger(1, 3)
            with self.killed_or_paused(self.one(*ROLES)):
                self.linger(1, 3)

    def second_failure(self) -> None:
        second = self.one("sync")
        noticed = self.chance.choice([0, SILENCE_SECONDS - 0.05])
        with self.paused(self.one("primary")) if noticed else self.killed(self.one("primary")):
            self.linger(noticed, noticed + 0.2)
            with self.killed_or_paused(second):
                self.linger(0, 3)
            self.linger(0, 1)

    def replace_voter(self) -> None:
        """The primary fails just as a replica takes a silent voter's place."""
        with self.killed_or_paused(self.one("sync")):
            self.linger(VOTER_REPLACED_SECONDS - 0.2, VOTER_REPLACED_SECONDS + 2.5)
            with self.killed_or_paused(self.one("primary")):
                self.linger(1, 3)

    def switchover(self) -> None:
        self.operate("switchover", "--to", self.one("sync"))

    def broken_switchover(self) -> None:
        target = self.one("sync")
        victim = self.chance.choice([target, self.one("primary")])
        with self.lab.started("switchover", "--to", target):
            self.linger(0, 0.15)
            with self.killed_or_paused(victim):
                self.linger(0, 3)

    def watch_for(self, words: str, *names: str) -> Callable[[], str]:
        """Gives a function that waits until one of them has logged that again, and names it."""
        before = {name: self.lab.count_in_log(name, words) for name in names}

        def speakers() -> list[str]:
            return [name for name in names if self.lab.count_in_log(name, words) > before[name]]

        def await_one() -> str:
            self.wait_for(lambda: bool(speakers()), f"none of {names} said {words!r}", 0.002)
            return speakers()[0]
        return await_one

    def broken_start(self) -> None:
        """A voter fails again while the whole cluster is starting."""
        with self.killed(*self.lab.nodes):
            victim = self.one("primary", "sync")
        self.linger(0, 1.2)
        with self.killed_or_paused(victim):
            self.linger(0, 4)

    def broken_replay(self) -> None:
        """The winner of an election stalls with much log to replay, and comes back deposed."""
        on_primary([self.lab.endpoint(name) for name in self.voters()], *statements.MUCH_LOG)
        with self.killed(*self.lab.nodes):
            await_winner = self.watch_for(" follows from position", *self.voters())
        winner = await_winner()
        self.linger(0.05, 0.1)
        with self.paused(winner):
            self.linger(SILENCE_SECONDS + 2, SILENCE_SECONDS + 3)

    def broken_copy(self) -> None:
        with self.killed(name := self.one("sync", "replica")):
            (self.lab.disks.data(name) / "damaged").touch()  # An empty one might only take log.
            await_copy = self.watch_for(COPY_BEGINS, name)
        source = self.lab.log_of(await_copy()).rpartition(COPY_BEGINS)[2].split()[0]
        with self.killed_or_paused(self.chance.choice([name, source])):
            self.linger(0, 4)

    def broken_recover(self) -> None:
        """Only the primary's disk is left. A voter fails during the command, and so may that."""
        intact, syncs, victim = self.roles["primary"], self.roles["sync"], self.one(*ROLES[:2])
        with self.killed(*self.voters()):
            for name in syncs:
                self.lab.empty_disk(name)
        self.wait_for(lambda: needs_recovery(self.lab.status()), "nobody asked for an operator")
        with self.lab.started(*self.begin_recovery(intact)) as command:
            self.linger(0, self.chance.choice([0.2, 1]))
            with self.killed_or_paused(victim):
                if self.chance.random() < 0.5:
                    command.kill()
                self.linger(0, 4)
        self.recovery_ended = time.monotonic()
        self.wait_until_whole(intact)

    def rolling_restart(self) -> None:
        for name in self.chance.sample(self.lab.nodes, len(self.lab.nodes)):
            self.lab.end(name, gently=True)
            self.lab.start(name)
            self.wait_until_whole()

    def lose_relay_and_primary(self) -> None:
        self.lose_with_the_primary("relay")

    def lose_borrower_and_primary(self) -> None:
        self.lose_with_the_primary("borrower")

    def outrun_borrower(self) -> None:
        """It misses more log than the other borrowing replicas have in memory."""
        with self.paused(self.one("borrower")):
            on_primary([self.lab.endpoint(name) for name in self.voters()], *statements.MUCH_LOG)
            self.linger(0, 3)

    def lose_page_server_and_primary(self) -> None:
        self.lose_with_the_primary("pages")

    def lose_with_the_primary(self, role: str) -> None:
        with self.killed_or_paused(self.one(role)):
            self.linger(0, 2.5)
            with self.killed_or_paused(self.one("primary")):
                self.linger(1, 4)

    def lose_page_server(self) -> None:
        """It comes back while, or after, its shards are rebuilt on the others."""
        with self.killed_or_paused(self.one("pages")):
            self.linger(SHARDS_REBUILT_SECONDS, SHARDS_REBUILT_SECONDS + 6)

    def lose_every_page_server(self) -> None:
        with self.killed_or_paused(*self.lab.servers):
            self.linger(2, 9)

    def damage_pages(self) -> None:
        """Always on one node, since damage may lie unread and a peer must have the page.

        For the same reason it is not among the default faults, which may take those peers away.
        """
        self.lab.damage_pages(self.lab.servers[0] if self.lab.servers else self.lab.nodes[0])
        self.linger(2, 4)

    def damage(self, kind: str, state: str, role: str) -> None:
        """Spoils one file. A restart then makes the node meet whatever it has not met yet."""
        name = self.one(role)

        def spoil() -> None:
            files = self.lab.files_of(name, kind)
            if kind == "log":  # Not one that is only ready for later.
                end = f"{durable:016x}"
                files = [file for file in files if file.name <= end][-1:]
            if files:
                self.lab.damage_file(self.chance.choice(files), self.chance.choice(WAYS_OF_DAMAGE),
                                     self.chance)

        durable = self.status_of(name)["durable"]
        if state == "running":
            spoil()
            self.linger(0.1, 0.5)
        with self.killed(name):
            if state == "stopped":
                spoil()
        if kind == "identity":
            self.replace_if_refused(name)
        if kind == "slice":  # Or a later fault could take the good copy of a page that lay unread.
            self.wait_until_whole()
            self.read_every_page(name)

    def replace_if_refused(self, name: str) -> None:
        """A node never guesses whose its folder is. The runbook says to move that away."""
        process = self.lab.running[name]
        self.wait_for(lambda: process.poll() is not None or bool(self.status_of(name)["serving"]),
                      f"{name} neither started nor refused")
        if process.poll() == 1:
            self.lab.end_if_running(name, 1, "identity")
            self.lab.empty_disk(name)
            self.lab.start(name)

    def read_every_page(self, name: str) -> None:
        if name in self.lab.servers:  # It takes no SQL.
            with self.killed(name):
                self.lab.empty_disk(name)
        else:
            self.lab.check_node(name)

    def damage_needed_log(self, surely: bool = False) -> None:
        """The running primary's only readers of a record are replicas that were away.

        On a slow machine the absent voter is replaced, and then need not ask the primary. To
        `surely` strike, those that could replace it are down meanwhile.
        """
        spares = self.roles["replica"]
        primary, away = self.one("primary"), self.one("sync")
        copies = self.lab.count_in_log(primary, "replacing this node's data")
        with self.killed(*spares) if surely else contextlib.nullcontext():
            with self.killed(away):
                victim = int(self.status_of(primary)["appended"]) + 100
                pushed_out = victim + LOG_IN_MEMORY_BYTES
                self.wait_for(lambda: int(self.status_of(primary)["durable"]) > pushed_out,
                              "the log stood still")
                self.lab.flip_log_at(primary, victim)
            self.wait_for(lambda: int(self.status_of(away)["durable"]) > pushed_out,
                          f"{away} did not get past damage to the primary's log")
        if not surely and any(self.status_of(name)["role"] == "sync" for name in spares):
            return
        self.wait_for(lambda: self.lab.count_in_log(primary, "replacing this node's data") > copies,
                      f"{primary} was not copied again after damage to its log")

    def status_of(self, name: str) -> Status:
        return self.lab.status()[self.lab.nodes.index(name)]

    def wait_for(self, condition: Callable[[], bool], complaint: str, pause: float = 0.1) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                raise Stuck(complaint)
            time.sleep(pause)

    def lapse_lease(self) -> None:
        name = self.one("replica")
        with self.apart([name]) if isinstance(self.lab.network, Namespaces) else self.paused(name):
            self.linger(LEASE_SECONDS + 1, LEASE_SECONDS + 4)

    @contextlib.contextmanager
    def cut(self, *links: tuple[list[str], list[str]]) -> Iterator[None]:
        """Each link is senders and receivers."""
        network = self.lab.network
        assert isinstance(network, Namespaces)
        self.lab.note(f"cut {links}")
        for senders, receivers in links:
            network.drop(senders, receivers)
            self.put_away(*senders)
            self.put_away(*receivers)
        yield
        network.heal()
        self.lab.note("heal")

    def all_but(self, side: list[str]) -> list[str]:
        return [name for name in self.lab.nodes + ETCD if name not in side]

    def apart(self, side: list[str]) -> contextlib.AbstractContextManager[None]:
        return self.cut((side, self.all_but(side)), (self.all_but(side), side))

    def isolate(self, role: str) -> None:
        with self.apart([self.one(role)]):
            self.linger(1.5, 6)

    def cut_off_zone_of(self, role: str) -> None:
        """It comes back before or after its vote has gone elsewhere, and must have one again."""
        def is_spread() -> bool:
            self.learn_roles(self.lab.status())
            return sorted(zones[voter] for voter in self.voters()) == sorted(set(zones.values()))

        zones, victim = self.lab.zones, self.one(role)
        with self.apart([name for name in zones if zones[name] == zones[victim]]):
            self.linger(6, VOTER_REPLACED_SECONDS + 8)
        self.wait_for(is_spread, "the voters stayed in two zones")

    def cut_one_way(self, role: str) -> None:
        side = [self.one(role)]
        rest = self.all_but(side + self.chance.choice([[], ETCD]))
        with self.cut(self.chance.choice([(side, rest), (rest, side)])):
            self.linger(1.5, 6)

    def cut_one_link(self) -> None:
        primary, sync = [self.one("primary")], [self.one("sync")]
        with self.cut((primary, sync), (sync, primary)):
            self.linger(3, VOTER_REPLACED_SECONDS + 3)

    def split_at_random(self) -> None:
        others = self.all_but(self.roles["primary"])
        with self.apart(self.roles["primary"] + self.chance.sample(others, len(others) // 2)):
            self.linger(3, VOTER_REPLACED_SECONDS + 3)

    def isolate_two_primaries(self) -> None:
        """The first comes back, with its unsaved tail, just as its successor is cut off."""
        with self.apart(first := self.roles["primary"]):
            self.linger(3, 4)
            self.learn_roles(self.lab.status())
        with self.apart([name for name in self.roles["primary"] if name not in first] or first):
            self.linger(2, 5)

    def loop_disks(self) -> LoopDisks:
        assert isinstance(self.lab.disks, LoopDisks)
        return self.lab.disks

    def hang_disk(self, role: str) -> None:
        self.lab.note(f"hang the disk of {(name := self.one(role))}")
        with self.loop_disks().hung(name):
            self.linger(2, 9)

    def outlast_full_disk(self, role: str) -> None:
        self.may_cause.add(DISK_FULL)
        with self.loop_disks().full(self.one(role)):
            self.linger(3, VOTER_REPLACED_SECONDS + 3)

    def fill_disk(self, role: str) -> None:
        self.may_cause.add(DISK_FULL)
        with self.loop_disks().full(name := self.one(role)):
            self.linger(4, 8)
            self.lab.end(name)
        self.lab.start(name)

    def fail_disk(self, role: str) -> None:
        with self.loop_disks().failing(name := self.one(role)):
            self.linger(1, 3)
            self.lab.end_if_running(name, -signal.SIGABRT, os.strerror(errno.EIO))
        self.lab.start(name)

    def power_loss(self, role: str) -> None:
        with self.killed(name := self.one(role)):
            self.loop_disks().drop_unsynced(name)

    def power_loss_everywhere(self) -> None:
        with self.killed(*self.lab.nodes):
            self.loop_disks().drop_unsynced(*self.lab.nodes)

    def power_loss_and_empty_primary(self) -> None:
        """Only what the synchronous replicas really synced is left."""
        def spoil(primary: str) -> None:
            self.loop_disks().drop_unsynced(*self.lab.nodes)
            self.lab.empty_disk(primary)
        self.kill_all_and_spoil(self.one("primary"), spoil)
