"""Many live Redis clients that use one key at a gateway."""
import concurrent.futures, contextlib, random, signal, socket, time

import redis

import front, rig

NEAR = "127.0.0.1"
SET, GET = ("SET", "seat", 1), ("GET", "seat")
PACKED_SALE, PACKED_GET = b"*4\r\n$3\r\nSET\r\n$4\r\nseat\r\n$4\r\nsold\r\n$2\r\nNX\r\n", b"*2\r\n$3\r\nGET\r\n$4\r\nseat\r\n"


def repeat(host, commands, deadline):
    """Sends the commands about three times a second, and returns whether each repetition was refused."""
    client, refused = redis.Redis(host), []
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0, 0.6))
        pipeline = client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        with contextlib.suppress(redis.ConnectionError):  # The gateway closes a connection after UNKNOWN.
            refused.append(any(str(reply).startswith("REFUSED") for reply in pipeline.execute(raise_on_error=False)))
    return refused


def refusals_of_the_first_kind(kinds, clients_of_each, seconds):
    """Each kind is a host to connect to, and the commands to repeat there."""
    redis.Redis(NEAR).set("warm", "up")
    clients, deadline = kinds * clients_of_each, time.monotonic() + seconds
    with concurrent.futures.ThreadPoolExecutor(len(clients)) as pool:
        refused = sum(list(pool.map(lambda kind: repeat(*kind, deadline), clients))[::len(kinds)], [])
    if not refused:
        raise rig.SetUp("no client got a reply")
    return refused


def warm_client(*later_reads):
    """A connection that has had replies to a GET and to each of `later_reads`, all of absent keys."""
    client = front.connect()
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for read in (PACKED_GET, *later_reads):
        client.sendall(read)
        if (reply := client.recv(100)) != b"$-1\r\n":
            raise rig.SetUp(f"a GET got {reply}")
    return client


def fault_after_a_pause(gateway, clients, packets):
    """Each client sends the packets, which begin with a SET, at the end of a pause of 0.15 s."""
    gateway.send_signal(signal.SIGSTOP)
    time.sleep(0.15)
    for client in clients:
        for packet in packets:
            client.sendall(packet)
    gateway.send_signal(signal.SIGCONT)
    if refused := sum(client.makefile("rb").readline().startswith(b"-REFUSED") for client in clients):
        return f"{refused} of {len(clients)} SETs of live clients were refused"
