"""K12: a restore stays within its range. Only "the retry of any write that names a key of the range" is unknown (docs/backups.md).

Trigger: within ten minutes, `restore --replace` is run for each of 20 events. Buyers of other events retry their sales.
Expected: each is told done, since its row and its record are there.
Got: some are told unknown.
Cause: each replacement sets two bars. Beyond 32, group/group_time.cc GroupTime::bar joins neighbours with the keys between them,
as DISCARDED if either was.

--control replaces 10 events.
"""
import random

import copies, rig


def find_fault(folder):
    cluster, file = rig.Cluster(f"{folder}/main"), f"{folder}/file"
    cluster.ok("put", "hall", "open")
    cluster.ok("backup", file)
    sales = [("insert", f"event{n:02}/seat", "ann", "--request-id", rig.request_id()) for n in range(1, 40, 2)]
    for sale in sales:
        cluster.ok(*sale)
    for n in random.Random(1).sample(range(0, 40, 2), 10 if rig.CONTROL else 20):
        cluster.ok("restore", file, "--replace", "--from", f"event{n:02}/", "--to", f"event{n:02}0")
    if unknown := [retry for sale in sales if (retry := cluster(*sale)).returncode != 0]:
        return f"{len(unknown)} retries of sales that no restore touched got {copies.said(unknown[0])}"


rig.main(find_fault)
