"""G41, I2: a replica that stores nothing for 30 s is replaced. By E7's fix, no drain takes away the only server that could stand in.

Trigger: one disk of four hangs under writes. 10 s later, when `status` already names it, another server is drained.
Expected: the drain is refused, or the repair uses the draining server, as beside a dead one.
Got: the drain is accepted and cannot end, and the groups that the draining server was not in stay at two working copies.
Cause: balance/planner.cc `judge` counts every server that reports, and `replace_members` tries `move_to_draining` only for a member that
is `lost`, and not for one that `stalls_.must_replace`.
The control has no drain.
"""
import threading, time
import rig, roamtree, zoned


def find_fault(folder):
    servers = zoned.Servers(folder, 4, "--memory-mib", 256, zones=0)
    rows = "".join(f"seat{n:05}\t{'x' * 200}\n" for n in range(20000))
    servers.ok("load", "-", stdin=rows)
    servers.ok("prepare", "--from", "seat", "--to", "seau", "--for", 600)
    servers.wait_until_healthy()

    def write():
        client = roamtree.Client(servers.addresses)
        while True:
            for n in range(0, 20000, 400):
                try:
                    client.put(b"seat%05d" % n, b"y", timeout=1)
                except Exception:
                    pass
                time.sleep(0.01)
    threading.Thread(target=write, daemon=True).start()
    servers.dial(2, zoned.DISK_HUNG, 1)
    time.sleep(10)
    if not rig.CONTROL:
        done = servers("drain", servers.all[3], "--timeout", 10)
        print(done.returncode, done.stdout, done.stderr)
    deadline = time.monotonic() + 80
    while time.monotonic() < deadline:
        time.sleep(5)
        groups = servers.status()["groups"]
        short = [group["id"] for group in groups if group["healthy_replicas"] < 3]
        print(short, flush=True)
        if not short:
            return None
    print(servers("status").stdout)
    return f"over 90 s after one disk of four hung, groups {short} still have two working copies"


rig.main(find_fault)
