"""G38, B13: a rescue gives up only leaves that are damaged in every copy.

Trigger: the first server's disk drops the write of a leaf in its last checkpoint. The other two died a little earlier, so their
checkpoints are earlier, and that row is in their logs. Each of them has dropped an earlier write of another leaf.
Expected: every row comes back.
Got: the confirmed row goes back to its earlier value. All the group's keys are marked `STALE` alike.
Cause: no earlier checkpoint shows that the leaf is old.
In the control, the first server's leaf has a bad byte instead of its earlier version.
"""
import os, time

import machines, rescues, rig, roamtree

PAGE, PAGE_HEADER = 4096, 16
ROWS = [100, 500, 900]


def find_fault(folder):
    machines.private_mounts()
    cluster = machines.Machines(folder, "--lend-above", 1)
    for number in range(3):
        cluster.start(number)
    cluster.init()
    client = roamtree.Client(cluster.addresses, timeout=30)
    store = lambda number: cluster.data(number) / "nodes/1.lmdb"
    holds = lambda number, text: text.encode() in store(number).read_bytes()

    def write_and_checkpoint(version):
        client.load({f"row/{row:07}": f"<{row} at {version}>" for row in ROWS})
        while not all(holds(number, f"<100 at {version}>") for number in range(3)):
            for _ in range(20):
                client.put("filler", os.urandom(16_000))
        time.sleep(1.5)
        return [store(number).read_bytes() for number in range(3)]

    def drop_write(number, version, before):
        now = store(number).read_bytes()
        page = lambda content, at: content.index(f"<{ROWS[number]} at {at}>".encode()) // PAGE * PAGE
        with open(store(number), "r+b") as file:
            file.seek(page(now, version) + PAGE_HEADER)
            file.write(before[number][page(before[number], version - 1):][PAGE_HEADER:PAGE])

    def spoil(number, text):
        store(number).write_bytes(store(number).read_bytes().replace(text, b"#" + text[1:]))

    client.load({f"row/{row:07}": "x" * 30 for row in range(1000)})
    first, second = write_and_checkpoint(1), write_and_checkpoint(2)
    client.put("row/0000100", "<100 at 3>")
    confirmed, _ = rescues.read_with_rescues(cluster)
    time.sleep(2)
    for number in 1, 2:
        cluster.kill(number)
    rig.wait_for(lambda: holds(0, "<100 at 3>"), 60, "the first server's checkpoint")
    time.sleep(1.5)
    cluster.kill(0)
    if holds(1, "<100 at 3>") or holds(2, "<100 at 3>"):
        raise rig.SetUp("the checkpoints are alike")

    spoil(0, b"<100 at 3>") if rig.CONTROL else drop_write(0, 3, second)
    for number in 1, 2:
        drop_write(number, 2, first)
    for number in range(3):
        cluster.start(number)
    time.sleep(3)
    rows, said = rescues.read_with_rescues(cluster)
    print(said)
    if wrong := [f"{key} is {rows.get(key)} and not {value}" for key, value in confirmed.items() if rows.get(key) != value]:
        return f"every leaf was current in some copy, yet {', '.join(wrong[:5])}"


rig.main(find_fault)
