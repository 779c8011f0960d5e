"""A --join address that is a name for several servers, or a stale one, as a relay's port is here."""

import time

import pytest
from harness import free_ports, wait_until


@pytest.mark.parametrize("first_reached", ["itself", "another newcomer"])
def test_an_alias_that_led_to_no_cluster_is_dialled_again(new_fleet, first_reached):
    fleet = new_fleet(3, switched=True)
    alias = free_ports(1)
    newcomers = [fleet.add({"--join": f"127.0.0.1:{alias}"})
                 for _ in range(1 if first_reached == "itself" else 2)]
    fleet.switchboard.relay(newcomers[0].source, alias, newcomers[0].ports[1])
    for server in newcomers:
        server.start()
        wait_until(lambda: "Serving" in server.log())
    # They dial at once. If a busy machine delays that, the test passes without having shown much.
    time.sleep(1)

    member = fleet.servers[0]
    fleet.switchboard.reroute(member.source, alias, member.ports[1])
    wait_until(lambda: all("Joined cluster" in server.log() for server in newcomers))
