"""several-keys.md: "All the holds that the steps meet are judged as of one instant."

Trigger:  two servers of three still run 0.8.0, and lead all the groups. Atomics keep reading holds that have the same end, in several groups.
Expected: each finds all of them, or none.
Got:      one finds only some.
Control:  all three servers have been upgraded.
Cause:    a home of 0.8.0 does not compare the ends that the parts have met, and no newer home has a part in the write.
"""
import contextlib
import rig, roamtree
from roamtree import steps


def read_ending_holds(cluster):
    index = roamtree.Client(cluster.addresses)
    index.load({f"k{row:04}": "filler" for row in range(3000)})
    for hundred in range(30):
        with contextlib.suppress(roamtree.Refused):
            index.prepare(f"k{hundred:02}", f"k{hundred:02}z", seconds=600)
    seats = [f"k{hundred:02}50/seat" for hundred in range(30)]
    for turn in range(40):
        index.atomic([steps.put(seat, "held", ttl=0.4) for seat in seats])
        entries = [index.get_entry(seat) for seat in seats]
        if not all(entries) or len({entry.expires_at for entry in entries}) > 1:
            continue
        while any(found := list(index.atomic([steps.get(seat) for seat in seats]))):
            if not all(found):
                return f"in turn {turn + 1}, one atomic missed {found.count(None)} of 30 holds with the same end"


def find_fault(folder):
    cluster = rig.Cluster(folder, program=rig.LAST_RELEASE)
    cluster.program = "roamtree"
    for server in range(3 if rig.CONTROL else 1):
        cluster.kill(server)
        cluster.up()
        cluster.wait_until_healthy()
    if rig.CONTROL:
        rig.wait_for(lambda: cluster.status().get("feature_level", 0) >= 8, 60, "level 8")
    return read_ending_holds(cluster)


rig.main(find_fault)
