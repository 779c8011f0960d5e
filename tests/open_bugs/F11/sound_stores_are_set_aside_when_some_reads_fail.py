"""For two seconds one read in five fails, and every server sets stores aside, though no byte is bad.

Promise: failures.md, "A node store cannot be read"; journal/F11, "a failed read is no damage". A passing fault may cost time only.

Trigger: the storage of three servers falters for two seconds during a scrub, and fails 20% of reads at random, not all of them.
With --control it fails all of them, which is the case that F11's fix covers.

Expected: the cluster is healthy again once reads work. Got: sound stores are set aside on all servers. A group stops if that hits most of its members at once.

Cause: store/node_file.cc `with_retries` repeats the whole step, which fails if any one of its reads does, each time at another
place. `check_that_disk_reads` blames the disk only if over half of its samples fail. So the three flaws need not be the same flaw.
"""
import time

import bad_reads
import by_hand
import rig


def find_fault(folder):
    fleet = by_hand.Fleet(folder, 3, "--scrub-pause", 1)
    rows = {f"k{number:05}": "v" * 100 for number in range(20000)}
    bad_reads.fit(fleet)
    fleet.load(rows)
    time.sleep(5)  # for a checkpoint
    for server in fleet.servers:
        bad_reads.spoil(server, percent=100 if rig.CONTROL else 20)
    time.sleep(2)
    for server in fleet.servers:
        bad_reads.mend(server)
    time.sleep(1)
    for server in fleet.servers:
        print(server, "set aside", open(server.log).read().count("is damaged"), "stores; runs:", server.runs())
        if not server.runs():
            server.start()
    try:
        fleet.wait_until_healthy(40)
    except rig.SetUp:
        said = fleet("status").stdout
        print(said[-1500:])
        return f"40 s after the fault the cluster is not healthy, and status {'asks' if 'rescue' in said else 'does not ask'} for a rescue"
    assert fleet.rows() == rows
    if count := sum(open(server.log).read().count("is damaged") for server in fleet.servers):
        return f"{count} sound stores were set aside"


rig.main(find_fault)
