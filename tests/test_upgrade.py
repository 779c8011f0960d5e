"""Upgrades a cluster from release 0.8.0, a server at a time, under load.

`scripts/test processes` builds that release from the git history. See src/base/features.h for what
a feature level is, and test_old_data.py for the data of earlier releases.
"""

import functools
import itertools
import shutil

import pytest
from harness import (BAD_INPUT, BENCH, DONE, NO, TIMEOUT_S, PATIENTLY, ROAMTREE,
                     assert_promises_kept, in_background, lines, request_id, roamtree,
                     save_history, wait_until)
from hostile import Link
from last_release import LAST, LAST_BENCH, LAST_LEVEL, needs_last_release
from load import Caller, contend_for_seats, under_load
from test_disk_faults import fill_up, mount_small_disk  # noqa: F401 (a fixture)

OLD, NEW = LAST, ROAMTREE
OLD_BENCH, OLD_LEVEL = LAST_BENCH, LAST_LEVEL
HOUR_S = 3600

pytestmark = needs_last_release


class Upgrade:
    """Changes servers' programs, and after each change shows that every kind of work goes on.

    Besides the usual load, an old and a new client contend for holds, and bulk loads into one range
    keep branches moving.
    """

    def __init__(self, fleet):
        self.fleet = fleet
        self.programs = (OLD, NEW)
        self.calls = []
        self.clients = [Caller(fleet, self.calls, program) for program in self.programs]
        self.answered_writes = []
        self.loaded = []

    def jobs(self):
        return [self.load_in_bulk, *(
            functools.partial(contend_for_seats, Caller(self.fleet, self.calls, program))
            for program in self.programs)]

    def load_in_bulk(self, stop):
        for batch, program in enumerate(itertools.cycle(self.programs)):
            rows = lines((b"a-bulk/%05d/%03d" % (batch, row), b"v" * 1000) for row in range(200))
            self.fleet("load", "-", *PATIENTLY, stdin=rows, program=program)
            self.loaded.append(rows)
            if stop.wait(0.2):
                return

    def switch(self, server, program, load):
        if server.process:
            server.stop()
        server.program = program
        server.start()
        self.fleet.await_health()
        assert "damaged" not in server.log(), server.log()
        self.await_work(load)

    def await_work(self, load):
        expiries, moves = self.count_expiries(), self.count_moves()
        self.retry_earlier_writes()
        load.await_progress()
        wait_until(lambda: self.count_expiries() >= expiries + 2 and self.count_moves() > moves)

    def count_expiries(self):
        """Nobody deletes a hold, so each insert that wins follows an expiry."""
        return sum("ttl_ms" in call and call["op"] == "insert" and call["outcome"] == "done"
                   for call in self.calls)

    def count_moves(self):
        status = self.fleet.await_status(lambda status: True)
        return sum(server["counters"].get("moves", 0) for server in status["servers"])

    def retry_earlier_writes(self):
        """Each client wins a key and loses it again, and repeats all that either has done so far.

        A retry that ran again would bring its key back, or get another answer.
        """
        for client in self.clients:
            key = f"a-bulk/{len(self.loaded):05}/retried {len(self.answered_writes)}"
            for op, value, outcome in [("insert", "first", DONE), ("insert", "second", NO),
                                       ("delete", None, DONE)]:
                write = (op, key, value, request_id())
                assert client.call(*write, timeout_s=TIMEOUT_S) == outcome
                if op == "insert":
                    self.answered_writes.append((write, outcome))
        for write, outcome in self.answered_writes:
            client = self.clients[0].random.choice(self.clients)
            assert client.call(*write, timeout_s=TIMEOUT_S) == outcome

    def finish(self):
        assert_promises_kept(save_history(self.calls, self.fleet.directory / "upgrade.jsonl"))
        for program in self.programs:
            found = self.fleet("dump", "--from", "a-bulk/", "--to", "a-bulk0", *PATIENTLY,
                               program=program).stdout
            assert found.splitlines() == "".join(self.loaded).splitlines()


def levels(status):
    return {status["feature_level"], *(group["feature_level"] for group in status["groups"])}


def await_newest_level(fleet):
    def newest(status):
        return max(server["feature_level"] for server in status["servers"])

    fleet.await_status(lambda status: newest(status) > OLD_LEVEL and levels(status) == {newest(status)})


def switch_all(fleet, program, *flags):
    for server in fleet.servers:
        server.stop()
        server.program = program
        server.start(*flags)
        fleet.await_health()


def contents_of(disk):
    return {path: path.read_bytes() for path in disk.rglob("*") if path.is_file()}


@pytest.fixture
def fleet(new_fleet):
    """Four old servers, so that some groups are all new while others are still mixed."""
    fleet = new_fleet(4, {"--stop-wait": TIMEOUT_S, "--memory-mib": 192}, program=OLD)
    fleet.program = NEW
    return fleet


# The benchmark's clients keep their sessions and copies throughout. In one run the server that goes
# back holds files that both programs have written, and in the other only the new program's.
@pytest.mark.parametrize("bench, is_rebuilt", [(OLD_BENCH, False), (BENCH, True)],
                         ids=["old-library", "new-library"])
def test_an_upgrade_with_a_roll_back(fleet, bench, is_rebuilt):
    first, second, third, last = fleet.servers
    upgrade = Upgrade(fleet)
    fleet("put", "a-long-hold", "alice", "--ttl", HOUR_S, *PATIENTLY, program=OLD)

    with under_load(fleet, bench_program=bench, callers_programs=(OLD, NEW)) as load:
        with in_background(upgrade.jobs()):
            upgrade.await_work(load)
            if is_rebuilt:
                first.stop()
                shutil.rmtree(first.disk)
            for server in (first, second, third):
                upgrade.switch(server, NEW, load)
            upgrade.switch(first, OLD, load)
            upgrade.switch(first, NEW, load)
            assert levels(fleet.await_health()) == {OLD_LEVEL}

            upgrade.switch(last, NEW, load)
            await_newest_level(fleet)
            upgrade.await_work(load)
    upgrade.finish()
    assert HOUR_S / 2 < float(fleet("ttl", "a-long-hold", *PATIENTLY).stdout) < HOUR_S


@pytest.mark.parametrize("bench", [OLD_BENCH, BENCH], ids=["old-library", "new-library"])
def test_an_upgrade_with_tls(new_fleet, tmp_path, monkeypatch, bench):
    """Over TLS, an older server may hang up on a field that it does not know."""
    certs = tmp_path / "certs"
    roamtree("certs", "--dir", certs)
    monkeypatch.setenv("ROAMTREE_CREDENTIALS", str(certs / "read-write"))
    fleet = new_fleet(4, {"--stop-wait": TIMEOUT_S, "--credentials": certs / "server"}, program=OLD,
                      prepare=lambda fleet: setattr(fleet, "credentials", certs / "operator"))
    fleet.program = NEW
    first, second, third, last = fleet.servers
    upgrade = Upgrade(fleet)

    with under_load(fleet, bench_program=bench, callers_programs=(OLD, NEW)) as load:
        with in_background(upgrade.jobs()):
            for server, program in [(first, NEW), (second, NEW), (first, OLD), (first, NEW), (third, NEW)]:
                upgrade.switch(server, program, load)
            assert levels(fleet.await_health()) == {OLD_LEVEL}

            upgrade.switch(last, NEW, load)
            await_newest_level(fleet)
            upgrade.await_work(load)
    upgrade.finish()


@pytest.mark.parametrize("sender, receiver", [(OLD, NEW), (NEW, OLD)], ids=["to-new", "to-old"])
def test_snapshots_pass_between_the_programs(new_fleet, sender, receiver):
    # With so little memory, the logs are soon compacted.
    fleet = new_fleet(3, {"--stop-wait": TIMEOUT_S, "--memory-mib": 192}, program=OLD)
    *others, wiped = fleet.servers
    rows = lines((b"a-bulk/%05d" % row, b"v" * 16_000) for row in range(3000))
    fleet("load", "-", *PATIENTLY, stdin=rows)
    for server in others:
        server.stop()
        server.program = sender
        server.start()
        fleet.await_health()

    with under_load(fleet) as load:
        wiped.kill()
        shutil.rmtree(wiped.disk)
        wiped.program = receiver
        wiped.start()
        load.await_progress()
    assert "installed a snapshot" in wiped.log()


def test_backups_pass_between_the_programs(new_fleet, new_cluster, tmp_path):
    old, new, file = new_fleet(3, program=OLD), new_cluster(), tmp_path / "backup"
    old("put", "seat", "ann", *PATIENTLY)
    for maker, restorer in (OLD, NEW), (NEW, OLD):
        old("backup", file, *PATIENTLY, program=maker)
        new("restore", file, *PATIENTLY, program=restorer)
        new("delete", "seat", "--if-value", "ann", *PATIENTLY)

    new("put", "seat", "bob", *PATIENTLY)
    new("backup", file, *PATIENTLY)
    old("restore", file, "--replace", *PATIENTLY, program=NEW)
    assert old("get", "seat", *PATIENTLY).stdout == "bob\n"


def test_a_cluster_that_went_back_can_still_be_rescued(new_fleet, tmp_path):
    """A rescue sends the directory, and over TLS an old server hangs up on a field that is new."""
    certs = tmp_path / "certs"
    roamtree("certs", "--dir", certs)
    fleet = new_fleet(3, {"--credentials": certs / "server"}, program=OLD,
                      prepare=lambda fleet: setattr(fleet, "credentials", certs / "operator"))
    fleet("put", "kept", "old", *PATIENTLY)
    *lost, _ = fleet.servers
    switch_all(fleet, NEW, "--feature-level", str(OLD_LEVEL))
    assert levels(fleet.await_health()) == {OLD_LEVEL}
    switch_all(fleet, OLD)

    fleet.kill(*lost)
    fleet.await_status(lambda status: not any(group["leader"] for group in status["groups"]))
    fleet("rescue", "--lost", ",".join(map(str, lost)), "--accept-data-loss", *PATIENTLY)
    assert fleet("get", "kept", *PATIENTLY).stdout == "old\n"


def test_the_old_program_is_shut_out_afterwards(fleet):
    switch_all(fleet, NEW)
    await_newest_level(fleet)
    outdated, *others = fleet.servers

    with under_load(fleet, bench_program=OLD_BENCH, callers_programs=(OLD, NEW)) as load:
        outdated.stop()
        before = contents_of(outdated.disk)
        outdated.program = OLD
        outdated.start()
        assert outdated.await_exit() == BAD_INPUT
        assert "newer roamtree" in outdated.log() and "damaged" not in outdated.log()
        assert contents_of(outdated.disk) == before

        # With an empty disk it starts, and clients reach it. No group may count on it.
        shutil.rmtree(outdated.disk)
        outdated.start()
        wait_until(lambda: any(f"Ignoring {outdated}" in server.log() for server in others))
        for _ in range(3):
            load.await_progress()
        status = fleet.await_status(lambda status: status["serving"])
        for group in status["groups"]:
            assert group["leader"] != outdated.address
            assert outdated.address not in group["members"] or group["healthy_replicas"] < 3

        outdated.kill()
        outdated.program = NEW
        outdated.start()
    await_newest_level(fleet)


def test_a_server_from_before_the_last_release_is_told_the_way_forward(new_fleet):
    server = new_fleet().servers[0]
    link = Link(server.address)
    link.send(f"steady_ms: 1 feature_level: {OLD_LEVEL - 1} control {{ directory_query {{}} }}")
    wait_until(lambda: "Upgrade every server to 0.8.0 first, or stop them all" in server.log())


def test_a_cluster_that_was_held_below_the_last_level_rises_to_it(new_fleet):
    fleet = new_fleet(flags={"--feature-level": OLD_LEVEL - 1}, program=OLD)
    fleet("insert", "seat", "alice", "--ttl", HOUR_S, *PATIENTLY)
    assert levels(fleet.await_health()) == {OLD_LEVEL - 1}
    switch_all(fleet, NEW)
    fleet.await_status(lambda status: levels(status) == {OLD_LEVEL})
    assert fleet("get", "seat", *PATIENTLY).stdout == "alice\n"


def test_a_disk_that_fills_during_an_upgrade_holds_no_group_back(mount_small_disk, new_fleet):
    fleet = new_fleet(program=OLD, prepare=lambda fleet: mount_small_disk(fleet.servers[0].disk))
    fleet.program = NEW
    for server in fleet.servers:
        server.stop()
        server.program = NEW
        server.start()
        fleet.await_health()
        if server is fleet.servers[0]:
            fill_up(server)
    await_newest_level(fleet)
