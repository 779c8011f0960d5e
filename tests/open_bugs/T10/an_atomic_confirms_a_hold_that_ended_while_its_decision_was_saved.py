"""G54, G25, G62: an `atomic` happens at one instant, a hold that has ended cannot be extended, and holds made together end together.

Trigger:  Alice holds two seats with one end, and buys one just before it: add sold, expect seat, touch seat permanent. The counter is in
          another group, whose two followers are paused for 0.2 s. The holds end. Bob inserts the other seat, and THEN reads the counter.
Expected: he finds her sale, or her purchase fails.
Got:      he finds no sale, and her purchase then succeeds. So it came after his read, which came after her hold's end.
Control:  no server is paused.
Cause:    home/atomic/coordinator.cc `decide` checks `holds_end_at` when the decision is LOGGED. Reads of the deciding group's keys
          do not wait for a logged decision, so to them the write's instant is its commit, which may come any time later.
Fix:      let reads of its keys wait for a logged decision that rests on a hold, as they do for a pin.
"""
import itertools, signal, time
from concurrent.futures import ThreadPoolExecutor
import groups, rig, roamtree
from roamtree import steps


def choose(cluster, index):
    """A deciding group, and another that can do without that one's followers."""
    homes = groups.spread(index, 5)
    known = {group["id"]: group for group in cluster.status()["groups"]}
    for first, second in itertools.permutations(homes, 2):
        followers = set(known[first]["members"]) - {known[first]["leader"]}
        if known[second]["leader"] not in followers and len(followers & set(known[second]["members"])) < 2:
            return homes[first], homes[second], [cluster.addresses.split(",").index(each) for each in followers]


def find_fault(folder):
    cluster = rig.Cluster(folder, "--servers", 5)
    alice, bob = roamtree.Client(cluster.addresses), roamtree.Client(cluster.addresses)
    first, second, followers = rig.wait_for(lambda: choose(cluster, alice), 60, "two such groups")
    for turn in range(5):
        sold, seat, other = f"{first}sold{turn}", f"{second}seat{turn}", f"{second}other{turn}"
        bob.get(sold), bob.get(other)
        alice.atomic([steps.insert(seat, "alice", ttl=2), steps.insert(other, "alice", ttl=2)])
        ended = time.monotonic() + 2
        time.sleep(1.9)
        if not rig.CONTROL:
            cluster.signal(signal.SIGSTOP, *followers)
        pool = ThreadPoolExecutor()
        purchase = pool.submit(alice.atomic, [steps.add(sold, 1), steps.expect(seat, "alice"), steps.touch(seat, ttl=None)])
        pool.submit(lambda: (time.sleep(0.2), cluster.signal(signal.SIGCONT, *followers)))
        time.sleep(max(0, ended + 0.02 - time.monotonic()))
        bob.insert(other, "bob")
        seen = bob.get(sold)
        print(f"Bob took the other seat, and then read the counter as {seen}. Alice's purchase: {purchase.exception() or 'done'}")
        if seen is None and not purchase.exception():
            return "an atomic made a hold permanent, though a read that began after the hold's end found that it had not happened"


rig.main(find_fault)
