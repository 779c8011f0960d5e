"""A healthy cluster serves every call that is within its limits.

Trigger:  no fault, no rival, and a round trip of 20 ms. An `atomic` over two groups gets 250 holds, of which one ends every 50 ms.
Expected: done in about 0.1 s, as by release 0.7.0.
Got:      refused after 10 s: "The key's home is unavailable". It passes only once the last of the holds has ended.
Control:  the same holds end a minute later.
Cause:    the fix of T10. home/atomic/coordinator.cc `decide` gives way if ANY hold that a part found may have ended. The next attempt
          meets the next hold, so none succeeds while ends are closer together than an attempt is long.
Fix:      fix the write's instant: for example, pin the deciding group's keys too on a second attempt, and judge every hold as of one time.
"""
import time
from concurrent.futures import ThreadPoolExecutor
import groups, rig, roamtree
from roamtree import steps

HOLDS, GAP = 250, 0.05


def find_fault(folder):
    cluster = rig.Cluster(folder, "--rtt-ms", 20)
    index = roamtree.Client(cluster.addresses)
    here, there = list(groups.spread(index, 2).values())[:2]
    seats = [f"{there}seat{n:03}" for n in range(HOLDS)]
    began = time.monotonic() + 3
    first_end = began + (60 if rig.CONTROL else 0)
    list(ThreadPoolExecutor(64).map(lambda n: index.put(seats[n], "held", ttl=first_end + n * GAP - time.monotonic()), range(HOLDS)))
    time.sleep(max(0, began + 0.2 - time.monotonic()))
    try:
        index.atomic([steps.put(f"{here}event", "called off"), *map(steps.get, seats)])
        print(f"It took {time.monotonic() - began - 0.2:.2f} s")
    except roamtree.Refused as refused:
        return f"a healthy, idle cluster refused an atomic for {time.monotonic() - began:.0f} s: {refused}"


rig.main(find_fault)
