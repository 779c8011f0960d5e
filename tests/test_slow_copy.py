"""A server with an empty disk is refilled over a link that is only somewhat faster than the writes."""

import functools
import random
import re
import shutil

from harness import PATIENTLY, in_background

VALUE = "v" * 16_000
ROWS = 2500
BATCH = 8
LINK_BYTES_PER_S = 8_000_000
WRITES_BYTES_PER_S = 6_000_000
# With this little memory, a server keeps 21 MiB of entries for those who are catching up.
LEAST_MEMORY = {"--memory-mib": 192}


def key(number):
    return f"k{number:05}"


def overwrite_until(wire, stop):
    """Never makes up for lost time, so a busy machine only lowers the rate."""
    while not stop.wait(BATCH * len(VALUE) / WRITES_BYTES_PER_S):
        wire.pipeline(*[("SET", key(random.randrange(ROWS)), VALUE) for _ in range(BATCH)])


def test_one_snapshot_is_enough_however_much_is_written_meanwhile(new_fleet, new_gateway):
    fleet = new_fleet(3, LEAST_MEMORY, switched=True)
    fleet("load", "-", *PATIENTLY, stdin="".join(f"{key(n)}\t{VALUE}\n" for n in range(ROWS)))
    wiped = fleet.servers[2]
    wiped.kill()
    shutil.rmtree(wiped.disk)
    fleet.switchboard.throttle(wiped.source, LINK_BYTES_PER_S)

    wire = new_gateway(fleet).wire()
    with in_background([functools.partial(overwrite_until, wire)]):
        fleet.await_status(lambda status: status["serving"] and not status["healthy"])
        wiped.start()
        fleet.await_health()

    installed = re.findall(r"Group (\d+) installed a snapshot", wiped.log())
    assert installed and len(installed) == len(set(installed)), wiped.log()
    fleet("verify", *PATIENTLY)
