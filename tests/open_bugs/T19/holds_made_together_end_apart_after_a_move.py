"""G62: "Holds that are made or touched together end together." Its only exception is a write that stalls for over a second.

Trigger:  no time daemon, and a round trip of 10 ms. One atomic holds two seats, and a `prepare` moves one of them in its last second.
Expected: an atomic that reads them finds both, or neither.
Got:      it finds only the one that has moved.
Shows:    in about two runs of three.
Control:  the kernels say that their clocks are synchronised.
Cause:    a hold gains its move's delay, as time.md says, and those that stay do not. several-keys.md names no such exception.
"""
import contextlib, time
import rig, roamtree, wall_clocks
from roamtree import steps

NO_TIME_DAEMON = 7


def find_fault(folder):
    cluster = wall_clocks.Machines(folder, 3, "--rtt-ms", "10")
    for machine in cluster.machines:
        machine.turn(NO_TIME_DAEMON, not rig.CONTROL)
    index = roamtree.Client(cluster.addresses)
    index.load({f"k{row:04}": "filler" for row in range(3000)})
    time.sleep(3)
    for turn in range(30):
        pair = f"a{turn}", f"k{turn:02}50/seat"
        index.atomic([steps.put(key, "held", ttl=1) for key in pair])
        with contextlib.suppress(roamtree.Refused):
            index.prepare(f"k{turn:02}", f"k{turn:02}z", seconds=600)
        while any(found := list(index.atomic([steps.get(key) for key in pair]))):
            if not all(found):
                return f"in turn {turn + 1}, one atomic read two holds that were made together as {found}"


rig.main(find_fault)
