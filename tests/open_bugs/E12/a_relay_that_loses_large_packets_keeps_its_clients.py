"""G80: a server that loses large packets counts as cut off within 5 s. O12: no call fails when a relay stalls. O16: a slow one sheds its clients.

Trigger: six servers, with two relays. One relay loses every packet of over 1,000 bytes that is sent to it, as with a wrong MTU.
Clients make small calls with a timeout of 0.19 s, beside some scans.
Expected: from 10 s after the fault it is no relay, and calls succeed, as they do if it is cut off altogether (the control).
Got: it is still a relay after 30 s, and small calls go on failing all that time. Calls with long timeouts are only slow. Every time.
Cause: balance/topology_planner.cc `TopologyPlanner::candidates` keeps any server whose reports arrive, and the small packets of each new
link do. In the client, client/engine_timeouts.cc `Engine::blame` suspects a relay only if it is silent, and routing/relays.cc `way_after`
changes the way only within one call, so a call that has time for one attempt never gets round it. The simulator seems to show it with a
deaf relay: `roamtree-sim --kind five-lasting-pair --seed 77030064`, in which a watcher is refused for 170 s.
Fix: count lost attempts against a relay across calls, and drop a relay whose links keep stalling or whose reports go unanswered.
"""
import random, subprocess, threading, time
import rig, roamtree, zoned

KEYS = [f"seat{number:04}" for number in range(3000)]


def keep_calling(client, call, outcomes):
    while True:
        try:
            call(client, random.choice(KEYS))
            outcomes.append(True)
        except roamtree.Error:
            outcomes.append(False)
        time.sleep(0.04)


def find_fault(folder):
    servers = zoned.Servers(folder, 6)
    with roamtree.Client(servers.addresses) as client:
        client.load({key: "x" * 50 for key in KEYS})
        client.prepare(prefix="seat", seconds=600)
    servers.ok("topology", "--relays", 2, "--leaders", "spread")
    relay = rig.wait_for(lambda: servers.status()["topology"]["relays"], 20, "relays")[0]

    small = []
    for _ in range(16):
        client = roamtree.Client(servers.addresses)
        threading.Thread(target=keep_calling, args=(client, lambda client, key: client.put(key, "y" * 50, timeout=0.19), small)).start()
        threading.Thread(target=keep_calling, args=(client, lambda client, key: list(client.scan(key, limit=40)), [])).start()
    time.sleep(3)

    size = "" if rig.CONTROL else "meta length > 1000"
    host = relay.split(":")[0]
    rules = f"ip daddr {host} {size} drop;" + f"ip saddr {host} drop;" * rig.CONTROL
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table ip faults {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n")
    time.sleep(10)
    small.clear()
    time.sleep(20)
    failed, made = small.count(False), len(small)
    is_relay = relay in servers.status()["topology"]["relays"]
    print(f"{failed} of {made} failed; still a relay: {is_relay}")
    if is_relay and failed > made / 30:
        return f"{relay} is still a relay 30 s after it began to lose large packets, and {failed} of {made} small puts failed in the last 20 s"


rig.main(find_fault)
