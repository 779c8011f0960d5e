"""B13: at feature level 7 "the standby refuses every other write to that range" (docs/backups.md). This is R2.

Trigger: the standby's servers are at level 7, and its feeder is still of release 0.7.0. A client sells a seat there.
Expected: the sale is refused.
Got: it is confirmed, and the feeder overwrites it.
Cause: group/restore_fences.cc apply_bar lists no keys for a bar with no job, and only listed keys refuse writes.

--control uses this release's feeder.
"""
import copy

import copies, rig


def find_fault(folder):
    main, standby, instants = rig.Cluster(f"{folder}/main"), rig.Cluster(f"{folder}/standby", port=7500), f"{folder}/instants"
    copies.Running(main, "backup", instants, "--follow").await_instants(1)
    machine = copy.copy(standby)
    if not rig.CONTROL:
        machine.program = rig.LAST_RELEASE
    feeder = copies.Running(machine, "restore", instants, "--follow")
    if not feeder.await_instants():
        raise rig.SetUp(feeder.lines)
    sale = standby("insert", "seat", "ann")
    print(f"The sale at level {standby.status()['feature_level']}:", copies.said(sale))
    main.ok("insert", "seat", "bob")
    feeder.await_instants(3)
    if sale.returncode == 0 and standby.ok("get", "seat") != "ann\n":
        return "the standby confirmed a sale, and lost it"


rig.main(find_fault)
