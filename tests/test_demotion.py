"""With one server dead, another restarts, and every key is served again without an operator."""

import shutil
import time

import pytest
from harness import PATIENTLY
from load import under_load

# The time that docs/guarantees.md allows a group to demote a dead member.
PROMISED_S = 5


def group_mate_of(dead, status):
    """The address of the server that shares the most groups with the dead one."""
    mates = [member for group in status["groups"] if dead.address in group["members"]
             for member in group["members"] if member != dead.address]
    return max(mates, key=mates.count)


@pytest.mark.parametrize("servers, restart", [(3, "kill"), (3, "stop"), (3, "old_disk"),
                                              (3, "empty_disk"), (7, "kill"), (7, "empty_disk")])
def test_a_restart_while_another_is_dead(new_fleet, servers, restart):
    # No repair, which would end the wait in another way.
    fleet = new_fleet(servers, {"--repair-after": 3600, "--stop-wait": 1})
    with under_load(fleet) as load:
        dead = fleet.busiest()
        restarted = fleet.at(group_mate_of(dead, fleet.await_health()))
        roll_back = restarted.back_up() if restart == "old_disk" else None
        fleet.await_health()

        dead.kill()
        time.sleep(PROMISED_S)
        fleet("insert", "a-seat", "alice", *PATIENTLY)
        restarted.stop() if restart == "stop" else restarted.kill()
        if restart == "old_disk":
            roll_back()
        if restart == "empty_disk":
            shutil.rmtree(restarted.disk)
        fleet.await_status(lambda status: not status["serving"])
        restarted.start()

        status = fleet.await_status(lambda status: status["serving"])
        assert any(f"{dead} was silent, and has no vote" in note for note in status["notes"])
        assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
        load.await_progress()
        dead.start()
