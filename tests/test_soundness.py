"""A replica counts only once it has read its disk, and a read that fails is no damage."""

import re

from harness import PATIENTLY, REFUSED, wait_until
from test_salvage import ROWS, checkpointed_fleet, rot, rows_of, store_holding


def fail_reads_past_the_cache(server, but_for=""):
    faults = [store.with_suffix(".lmdb.bad-past-the-cache")
              for store in server.disk.glob("nodes/*.lmdb") if store.name != but_for]
    server.pause()
    for fault in faults:
        fault.touch()
    server.resume()


def end_failures(server):
    server.pause()
    for fault in list(server.disk.glob("nodes/*.bad-*")):
        fault.unlink()
    server.resume()


def test_verify_has_every_replica_read_its_disk(new_fleet):
    fleet = checkpointed_fleet(new_fleet, {"--scrub-pause": 3600})
    for server in fleet.servers[:2]:
        server.pause()
        store = rot(server, "k00500")
        server.resume()
        fleet("verify", *PATIENTLY)
        assert f"{store} is damaged" in server.log()

    # A page that stays unreadable while the others can be read is damage too.
    server = fleet.servers[2]
    store = store_holding(server, "k00500")
    bad_page = store.with_suffix(".lmdb.bad-1")
    bad_page.touch()
    wait_until(lambda: fleet("verify", "--timeout", 1, expect=None) and f"{store} is damaged" in server.log())
    bad_page.unlink()
    fleet.await_health()
    assert rows_of(fleet) == ROWS


def test_the_only_store_that_cannot_be_read_is_rebuilt(new_fleet):
    fleet = new_fleet(3, {"--scrub-pause": 1})
    server = fleet.servers[0]
    (server.disk / "nodes/12.lmdb.bad-past-the-cache").touch()
    wait_until(lambda: re.search("Cannot read|is damaged", server.log()))
    assert "12.lmdb is damaged" in server.log()
    end_failures(server)
    fleet.await_health()


def test_a_store_that_cannot_be_read_does_not_stop_the_scrub_of_others(new_fleet):
    fleet = new_fleet(3, {"--scrub-pause": 1})
    server = fleet.servers[0]
    fail_reads_past_the_cache(server, but_for="11.lmdb")
    wait_until(lambda: re.search("Cannot read|is damaged", server.log()))
    assert "is damaged" not in server.log()
    with (server.disk / "nodes/11.lmdb").open("r+b") as store:
        store.write(bytes(8192))
    wait_until(lambda: "11.lmdb is damaged" in server.log())
    end_failures(server)
    fleet.await_health()


def test_no_write_is_confirmed_into_a_log_that_was_deleted(new_fleet):
    fleet = new_fleet()
    fleet("put", "first", "alice", *PATIENTLY)
    for file in list(fleet.directory.glob("server-*/log/*")):
        file.unlink()
    fleet("put", "second", "bob", *PATIENTLY)
    fleet.kill(*fleet.servers)
    for server in fleet.servers:
        server.start()
    assert fleet("dump", *PATIENTLY).stdout == "first\talice\nsecond\tbob\n"


def test_reads_that_fail_for_a_while_cost_no_replica(new_fleet):
    fleet = new_fleet(3, {"--scrub-pause": 1})
    fleet("put", "seat", "alice", *PATIENTLY)
    for server in fleet.servers:
        fail_reads_past_the_cache(server)
    wait_until(lambda: all(re.search("Cannot read|is damaged", server.log()) for server in fleet.servers))
    assert "is healthy" not in fleet("status", "--timeout", 2, expect=None).stdout
    fleet("verify", "--timeout", 2, expect=REFUSED)

    assert not any("is damaged" in server.log() for server in fleet.servers)

    restarted = fleet.servers[0]
    restarted.kill()
    (restarted.disk / "nodes/1.lmdb.bad-all").touch()
    restarted.start()
    assert restarted.await_exit() == 5
    assert "is damaged" not in restarted.log()

    for fault in list(restarted.disk.glob("nodes/*.bad-*")):
        fault.unlink()
    restarted.start()
    for server in fleet.servers[1:]:
        end_failures(server)
    fleet.await_health()
    assert fleet("get", "seat", *PATIENTLY).stdout == "alice\n"


def test_reads_that_fail_at_random_cost_no_replica(new_fleet):
    fleet = new_fleet(3)
    server = fleet.servers[0]
    for store in list(server.disk.glob("nodes/*.lmdb")):
        store.with_suffix(".lmdb.bad-at-random").touch()
    for _ in range(5):
        fleet("verify", *PATIENTLY)
        assert "is damaged" not in server.log()


def test_verify_finds_and_mends_damage_to_the_log(new_fleet):
    fleet = new_fleet(3)
    fleet("put", "seat", "sold to alice", *PATIENTLY)
    fleet("put", "later", "write", *PATIENTLY)
    fleet("verify", *PATIENTLY)
    for server in fleet.servers:
        for segment in server.disk.glob("log/*.segment"):
            with segment.open("r+b") as file:
                for row in re.finditer(b"sold to alice", file.read()):
                    file.seek(row.start())
                    file.write(b"#")
        fleet("verify", *PATIENTLY)
    fleet.kill(*fleet.servers)
    for server in fleet.servers:
        server.start()
    assert fleet("get", "seat", *PATIENTLY).stdout == "sold to alice\n"
