"""several-keys.md: "All the holds that the steps meet are judged as of one instant."

Trigger:  atomics keep reading holds that have the same end, in several groups, over a very short round trip.
Expected: each finds all of them, or none.
Got:      one finds only some.
Shows:    in few runs.
Cause:    by reading, a part that finds all its holds gone tells no time (tell_of_holds), so the others may go by an earlier one.
"""
import half_ended, rig

rig.main(lambda folder: half_ended.find_fault(rig.Cluster(folder)))
