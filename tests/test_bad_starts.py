"""A start that meets errors, or is refused, must erase nothing, and must fit in memory."""

import os
import pathlib
import re

from harness import BAD_INPUT, DONE, PATIENTLY, free_ports, roamtree, wait_until
from test_disk_faults import PAGE, flip_bit, live_log_blocks


def test_a_passing_read_error_on_every_server(new_fleet):
    fleet = new_fleet()
    fleet("insert", "a-seat", "alice", *PATIENTLY)
    fleet.kill(*fleet.servers)
    for server in fleet.servers:
        for segment in list(server.disk.glob("log/*.segment")):
            segment.with_suffix(".segment.fails-once").touch()
        server.start()
    assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
    assert not any(list(server.disk.glob("log/*.fails-once")) for server in fleet.servers)


def test_a_refused_start_leaves_the_log_alone(new_fleet):
    fleet = new_fleet()
    for number in range(10):
        fleet("put", f"seat{number}", "alice", *PATIENTLY)
    server = fleet.home_of("seat9")
    server.kill()
    blocks = live_log_blocks(server)
    hole = blocks[len(blocks) // 2]
    flip_bit(hole.file, hole.offset + 100)

    def log():
        return {file: hash(file.read_bytes()) for file in server.disk.glob("log/*")}

    before = log()
    refused = roamtree("serve", "--dir", server.disk, "--listen", f"127.0.0.1:{free_ports(1)}",
                       "--join", fleet.addresses, "--http", "off", expect=BAD_INPUT)
    assert "belongs to the server at" in refused.stderr
    assert log() == before


def load_six_megabytes(fleet):
    fleet("load", "-", *PATIENTLY, stdin="".join(f"k{n}\t{'v' * 3000}\n" for n in range(2000)))


def peak_mib_of_a_start(fleet, server):
    server.start()
    fleet.await_status(lambda status: all(each["up"] for each in status["servers"]))
    status = pathlib.Path(f"/proc/{server.process.pid}/status").read_text()
    server.kill()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1024


def test_a_start_does_not_hold_the_log_in_memory(new_fleet):
    fleet = new_fleet()
    server = fleet.servers[0]
    for _ in range(3):
        load_six_megabytes(fleet)
    server.kill()
    # Recovery cannot tell these copies from released segments until it has read them.
    fullest = max(server.disk.glob("log/*.segment"), key=lambda file: file.read_bytes().count(b"vvvv"))
    for number in range((400 << 20) // (fullest.read_bytes().count(b"vvvv") * 4)):
        os.link(fullest, fullest.with_name(f"{1000 + number}.segment"))
    assert peak_mib_of_a_start(fleet, server) < 300


def test_a_start_does_not_hold_a_damaged_log_in_memory(new_fleet):
    fleet = new_fleet(3, {"--memory-mib": 192})
    server = fleet.servers[0]
    for _ in range(16):
        load_six_megabytes(fleet)
    server.kill()
    blocks = live_log_blocks(server)
    flip_bit(blocks[0].file, blocks[0].offset + 100)
    peak_mib = peak_mib_of_a_start(fleet, server)
    assert peak_mib < 256, f"{peak_mib:.0f} MiB, for a log of {len(blocks) * PAGE >> 20} MiB"


def test_a_rescue_from_a_last_copy_with_a_damaged_identity(new_fleet):
    fleet = new_fleet()
    fleet("insert", "a-seat", "alice", *PATIENTLY)
    last = fleet.home_of("a-seat")
    fleet.kill(*fleet.servers)
    flip_bit(last.disk / "identity", 40)
    last.start()
    wait_until(lambda: "Serving" in last.log())
    assert "cluster is damaged" not in last.log()
    lost = ",".join(server.address for server in fleet.servers if server is not last)
    rescue = ("rescue", "--lost", lost, "--accept-data-loss", *PATIENTLY)
    # It is refused while a replica is still being opened.
    wait_until(lambda: fleet(*rescue, expect=None).returncode == DONE)
    assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
