"""G75: deleted data frees its room within two minutes; "up to a third of the leaves' room may stay unused". Another input of E17's kind.

Trigger:  each order has one document of 1,700 bytes and 44 small rows. The documents, 44% of the bytes, are deleted.
Expected: `du` of the node stores falls by about 44%. A fifth passes.
Got:      it has not fallen after 130 s.
Control:  two small rows of each order are deleted too, and the room comes back.
Cause:    home/repacker.cc begins a pass only when a sixteenth of the ROWS have gone (`lost_rows_`), whatever their size.
Fix:      count bytes, and count erasures themselves rather than the fall of the total.
"""
import asyncio, os, time

import machines, rig, roamtree

ORDERS = 15_000


def rows():
    for order in range(ORDERS):
        yield f"order/{order:07}/document", os.urandom(1700)
        yield from ((f"order/{order:07}/seat/{seat:02}", os.urandom(40)) for seat in range(44))


async def delete(addresses, keys):
    async with roamtree.AsyncClient(addresses, timeout=30) as client:
        for first in range(0, len(keys), 1000):
            await asyncio.gather(*map(client.delete, keys[first:first + 1000]))


def find_fault(folder):
    cluster = machines.on_small_disks(folder, 1000, "ext4")
    stored_mib = lambda: sum(path.stat().st_blocks for path in cluster.data(0).glob("nodes/*.lmdb")) >> 11
    roamtree.Client(cluster.addresses, timeout=30).load(rows())
    time.sleep(40)
    before = min(stored_mib(), ORDERS * 4096 >> 20)
    parts = ["document"] + ["seat/00", "seat/01"] * rig.CONTROL
    asyncio.run(delete(cluster.addresses, [f"order/{order:07}/{part}" for order in range(ORDERS) for part in parts]))
    deadline = time.monotonic() + 130
    while stored_mib() > before * 0.8:
        if time.monotonic() > deadline:
            return f"130 s after {ORDERS * 1700 >> 20} MiB were deleted, the stores take {stored_mib()} MiB; they took {before}"
        time.sleep(1)
    print(f"From {before} MiB to {stored_mib()}.")


rig.main(find_fault)
