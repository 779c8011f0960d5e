"""A confirmed write is lost though `verify` exited 0 after the damage to each disk: it does not read the log.

Promise: failures.md, "Sound replicas": `verify` exits 0 only if every replica "has read all its data again since the command began".

Trigger: a write is so recent that only the logs hold it. One byte of its record is changed on one server at a time, and `verify`
passes after each. Then the power fails. With --control the third log is left alone. The window ends at the group's next checkpoint.

Expected: `verify` has each log's needed records read, or written again from memory, or a checkpoint taken.
Got: it passes three times, and after the restart the group needs a rescue, which lacks the write.

Cause: control/replica_reconciler.cc `audit` asks only for a pass over the node store, and replica/scrubber.cc `end_step` skips the
rewriting of the log for such a pass.
"""
import glob

import by_hand
import rig


def find_fault(folder):
    fleet = by_hand.Fleet(folder, 3)
    fleet.ok("put", "seat", "sold to ann")
    fleet.ok("put", "later", "write")
    fleet.ok("verify")
    for server in fleet.servers[:2 if rig.CONTROL else 3]:
        segment = next(each for each in glob.glob(f"{server.dir}/**/*.segment", recursive=True) if b"sold to ann" in open(each, "rb").read())
        with open(segment, "r+b") as log:
            log.seek(log.read().index(b"sold to ann"))
            log.write(b"#")
        if fleet("verify").returncode != 0:
            return None
    for server in fleet.servers:
        server.process.kill()
    for server in fleet.servers:
        server.process.wait()
        server.start()
    if fleet("get", "seat", "--timeout", 8).returncode != 0:
        print(rig.wait_for(lambda: fleet("rescue", "--accept-data-loss").stdout, 60, "the rescue"))
    seat = fleet("get", "seat", "--timeout", 8)
    if seat.stdout != "sold to ann\n":
        return f"verify passed after each disk, and after a power cut and a rescue `get seat` exits {seat.returncode}"


rig.main(find_fault)
