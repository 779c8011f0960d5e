"""G25, G27: a write finds a hold absent from its time on, and no read finds it 100 ms later. "One wrong clock in a group is harmless" (docs/time.md).

Trigger:  the monotonic clock of ONE machine of three, the group's leader, skips ahead by 0.7 s just before a hold of 1 s is taken.
Expected: the two right clocks outvote it, and the hold lasts 1 s.
Got:      it lasts 1.7 s, and is made permanent 0.4 s after its end.
Control:  the same skip on a machine that does not lead the group.
Cause:    home/member_clocks.cc `date_for_holds` still advances each vote by the HOME's clock (`time_of`, `most_ahead_ms`). A member that
          has not spoken since the skip seems to have skipped too, so the home's vote does not count as having strayed, and dates the hold.
"""
import contextlib, time
import clocks, groups, rig, roamtree


def find_fault(folder):
    cluster = clocks.Machines(folder, 3)
    index = roamtree.Client(cluster.addresses)
    for turn in range(12):
        seat = f"seat{turn}"
        leader = cluster.group(groups.group_of(index, seat))["leader"]
        next(machine for address, machine in cluster.machines.items() if (address == leader) != rig.CONTROL).gain(0.7)
        index.insert(seat, "alice", ttl=1)
        print("Its ttl is", index.get_entry(seat).ttl)
        time.sleep(1.4)
        with contextlib.suppress(roamtree.No):
            index.touch(seat, ttl=None)
            return "a hold of 1 s was made permanent 1.4 s after it had been confirmed"


rig.main(find_fault)
