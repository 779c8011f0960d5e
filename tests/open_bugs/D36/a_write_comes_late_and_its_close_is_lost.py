"""A write that was given up in a cut arrives afterwards without its close, and replaces a confirmed sale, at one gateway.

Promise   W12: once a gateway has answered a command on a key, no write to it that was given up before can take effect.
Trigger   redis-py's SET is lost in a cut. It times out and closes, and the seat is sold. The link comes back with a fifth of
          its packets lost. In the control it comes back whole.
Cause     The SET's retransmission gets through and the close does not, which is just what a client that still waits would send.
"""
import concurrent.futures, contextlib, subprocess, time

import redis

import front, rig

CLIENTS = 60


def drop(rule):
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        f"table inet cut {{}}\ndelete table inet cut\ntable inet cut {{ chain in {{ type filter hook input priority 0; {rule} }}; }}"))


def give_up(client, seat, size):
    with contextlib.suppress(redis.TimeoutError):
        client.set(seat, "free".ljust(size))


def undone_sales(size):
    seats = [f"{size}/{seat}" for seat in range(CLIENTS)]
    clients = [redis.Redis(socket_timeout=0.5) for _ in seats]
    for client in clients:
        client.ping()
    time.sleep(0.3)
    buyer = redis.Redis("127.0.0.1", single_connection_client=True)
    from_clients = f"tcp dport 6379 tcp sport != {buyer.connection._sock.getsockname()[1]}"
    drop(f"{from_clients} drop;")
    with concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(give_up, clients, seats, [size] * CLIENTS))
    for seat in seats:
        buyer.set(seat, "sold")
    drop("" if rig.CONTROL else f"{from_clients} numgen random mod 100 < 20 drop;")
    time.sleep(5)
    drop("")
    time.sleep(3)
    return sum(buyer.get(seat) != b"sold" for seat in seats)


def find_fault(folder):
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    front.gateway(rig.Cluster(folder))
    redis.Redis().set("warm", "up")
    if any(undone := [undone_sales(size) for size in (8, 4000)]):
        return f"given-up writes replaced confirmed sales: {undone} of {CLIENTS} in each round"


rig.main(find_fault)
