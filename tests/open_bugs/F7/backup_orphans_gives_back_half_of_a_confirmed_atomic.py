"""O17, G54, B13: `backup-orphans` turns the replicas that lost servers set aside into a backup that refills what a rescue lost.

Trigger: the three servers of a group die while buyers make atomics over two groups. One starts with an empty disk, and the
operator rescues the cluster. The other two come back with sound disks, and their orphans are backed up and restored.
Expected: each confirmed atomic is whole, since those two disks hold all that the group committed. Or the command warns.
Got: exit 0, and only "Saved N rows". The last confirmed orders have no seats. The operator may now delete the orphans.
How often: every time that buyers are busy; the script tries up to six times.
Cause: an atomic is confirmed before its intents are resolved. cli/orphans_command.cc copy_rows reads only the tree's rows,
and never the group's pins. several-keys.md admits that a rescue may halve a write, but not that the orphans' backup does.
Fix: apply each pin whose commit record is in any orphan, and print the keys and values of the others as doubtful.

--control stops the buyers two seconds before the servers die.
"""
import glob, itertools, random, signal, subprocess, tempfile, threading, time

import by_hand, groups, rig, roamtree
from roamtree import steps

NOT_TRIED = ""


def attempt(folder):
    fleet = by_hand.Fleet(folder, 6)
    client = roamtree.Client(fleet.join)
    places = groups.spread(client, 5)
    fleet.wait_until_healthy()
    status = {group["id"]: group for group in fleet.status()["groups"]}
    members = {number: set(group["members"]) for number, group in status.items()}
    carries_on = lambda group, lost: len(members[group] & members[lost]) < 2 and status[group]["leader"] not in members[lost]
    pairs = [(kept, lost) for kept in places for lost in places if carries_on(kept, lost) and members[lost] != members[0]]
    if not pairs:
        fleet.end()
        return NOT_TRIED
    deciding, lost = pairs[0]
    orders, seats = places[deciding], places[lost]
    emptied, *returning = doomed = [fleet.at(address) for address in members[lost]]
    confirmed, numbers, stop = [], itertools.count(), threading.Event()

    def buy():
        while not stop.is_set():
            n = next(numbers)
            try:
                if client.atomic([steps.insert(f"{orders}order/{n}", "paid"), steps.insert(f"{seats}seat/{n}", "sold")], timeout=3):
                    confirmed.append(n)
            except roamtree.Error:
                pass
            time.sleep(random.random() / 200)

    buyers = [threading.Thread(target=buy, daemon=True) for _ in range(32)]
    for buyer in buyers:
        buyer.start()
    rig.wait_for(lambda: len(confirmed) >= 300, 60, "confirmed atomics")
    if rig.CONTROL:
        stop.set()
        time.sleep(2)
    for server in doomed:
        server.process.send_signal(signal.SIGKILL)
    stop.set()
    for buyer in buyers:
        buyer.join()
    client.close()

    emptied.process.wait()
    emptied.wipe()
    emptied.start()
    time.sleep(2)
    rescue = lambda: (done := fleet("rescue", "--lost", ",".join(map(str, returning)), "--accept-data-loss")).returncode == 0 and done
    print(rig.wait_for(rescue, 60, "the rescue").stdout)
    for server in returning:
        server.start()
    rig.wait_for(lambda: all(glob.glob(f"{server.dir}/orphans/{lost}-*") for server in returning), 60, "the orphans")
    fleet.wait_until_healthy()
    time.sleep(2)

    with open(f"{folder}/orphans.backup", "wb") as backup:
        made = subprocess.run(["roamtree", "backup-orphans", *glob.glob(f"{folder}/*/orphans")], stdout=backup, stderr=subprocess.PIPE, text=True)
    print(made.stderr)
    if made.returncode != 0:
        return fleet.end()
    print(fleet.ok("restore", backup.name, "--only-absent"))
    rows = fleet.rows()
    fleet.end()
    if halves := [n for n in confirmed if f"{orders}order/{n}" in rows and f"{seats}seat/{n}" not in rows]:
        kept = b"".join(open(path, "rb").read() for path in glob.glob(f"{folder}/*/orphans/{lost}-*"))
        held = sum(f"{seats}seat/{n}".encode() in kept for n in halves)
        return (f"{len(halves)} of {len(confirmed)} confirmed atomics have an order and no seat, though {held} of those seats are in "
                f"their group's orphans; the command said only {made.stderr.strip()!r}")


def find_fault(folder):
    results = []
    while len(results) < 6 and not any(results):
        results.append(attempt(tempfile.mkdtemp(dir=folder)))
    if set(results) == {NOT_TRIED}:
        raise rig.SetUp("no two groups with keys were on different servers")
    return results[-1]


rig.main(find_fault)
