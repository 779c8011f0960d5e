"""A gateway wakes from a short pause, begins a write whose close has already arrived, and undoes a sale made through another gateway.

Promise   gateway.md: through another gateway, a given-up write can come later only "if it was begun before its close arrived".
Trigger   A gateway is paused for 0.35 s. redis-py with `socket_timeout=0.2` sends it a SET, times out, closes, and sells the seat through
          a second gateway. In the control the pause lasts a second longer.
Expected  The seat stays sold.
Cause     src/gateway/presence.cc, judge_write takes a close within half a second of the last reply for a client that has only finished
          sending, and begins its write.
"""
import signal, subprocess, time

import redis

import rig


def answers(client):
    try:
        return client.set("warm", "up")
    except redis.RedisError:
        return False


def find_fault(folder):
    cluster = rig.Cluster(folder)
    paused, _ = (subprocess.Popen(["roamtree", "gateway", "--listen", f"127.0.0.1:{port}"], env=cluster.env) for port in (6379, 6380))
    first, second = redis.Redis(socket_timeout=0.2), redis.Redis(port=6380)
    undone = 0
    for seat in "abcde":
        rig.wait_for(lambda: answers(second) and answers(first), 30, "the gateways")
        paused.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        try:
            first.set(seat, "held")
            raise rig.SetUp("no timeout")
        except redis.TimeoutError:
            assert second.set(seat, "sold", nx=True)
        time.sleep(1.1 if rig.CONTROL else 0.1)
        paused.send_signal(signal.SIGCONT)
        time.sleep(0.7)
        undone += second.get(seat) != b"sold"
    if undone:
        return f"{undone} of 5 sales were undone by a write that was begun after its close had arrived"


rig.main(find_fault)
