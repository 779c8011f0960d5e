"""K14: "if the follower exits with code 0, nothing is lost" (docs/backups.md). This is R10, after an upgrade by the guide.

Trigger: a follower of 0.7.0 keeps running while the servers are upgraded.
Later the operator switches to the standby.
Expected: every confirmed sale is there.
Got: the follower and the takeover exit 0, and the last sale is gone.
Cause: only this release's follower stores a last instant, and its folder does not tell a takeover whether it did.

--control starts the follower again after the upgrade.
"""
import time

import copies, rig


def find_fault(folder):
    main = rig.Cluster(f"{folder}/main", program=rig.LAST_RELEASE)
    standby, instants = rig.Cluster(f"{folder}/standby", port=7500), f"{folder}/instants"
    follower = copies.Running(main, "backup", instants, "--follow")
    follower.await_instants(1)
    feeder = copies.Running(standby, "restore", instants, "--follow")
    main.program = "roamtree"
    for index in range(3):
        main.kill(index)
        main.up()
        main.wait_until_healthy()
    rig.wait_for(lambda: main.status().get("feature_level", 0) >= 7, 60, "level 7")
    if rig.CONTROL:
        follower.stop()
        follower = copies.Running(main, "backup", instants, "--follow")
    follower.await_instants(2)
    time.sleep(0.3)
    main.ok("insert", "seat", "ann")
    codes = follower.stop(), feeder.stop()
    standby.ok("restore", instants)
    if codes == (0, 0) and standby("get", "seat").returncode == 1:
        return "the follower, the feeder and the takeover exited 0, and the sale is lost"


rig.main(find_fault)
