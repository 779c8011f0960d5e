"""Behind a TCP proxy, a running pipeline that was given up in a cut goes on, and replaces its client's confirmed sales, at one gateway.

Promise   W12: once a gateway has answered a command on a key, no write to it that was given up before can take effect.
Trigger   redis-py runs a pipeline through a proxy. The link between client and proxy is cut until the client has timed out and closed.
          It then sells some of those seats through the same proxy. The control has the same cut, but no proxy.
Cause     The proxy's kernel acknowledges every reply, which Presence takes as evidence. No rule for proxies applies while replies flow.
"""
import contextlib, subprocess, threading, time

import redis

import front, rig

PORT = 6379 if rig.CONTROL else 6380
PROXY = """require('net').createServer({noDelay: true}, client => {
  const server = require('net').connect({host: '127.0.0.1', port: 6379, noDelay: true});
  for (const side of [client, server]) side.on('error', () => { client.destroy(); server.destroy(); });
  client.pipe(server).pipe(client);
}).listen(6380, '127.0.0.1')"""


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def undone_sales(event):
    seats = [f"{event}/{seat:05}" for seat in range(30000)]
    client = redis.Redis(port=PORT, socket_timeout=1)
    pipeline = client.pipeline(transaction=False)
    for seat in seats:
        # The counter keeps the batches small, or the pipeline would end within the cut.
        pipeline.set(seat, "free").incr(f"seats of {event}")

    def cut():
        rig.wait_for(lambda: redis.Redis().get(seats[5]), 30, "the first writes")
        nft(f"table inet cut {{ chain in {{ type filter hook input priority 0; tcp dport {PORT} drop; tcp sport {PORT} drop; }}; }}")

    cutter = threading.Thread(target=cut)
    cutter.start()
    with contextlib.suppress(redis.TimeoutError):
        pipeline.execute()
        raise rig.SetUp("the pipeline did not time out")
    cutter.join()
    nft("delete table inet cut")
    reached = int(client.execute_command("RT.RANGE", seats[0], seats[-1], 1, "REV")[0][0][2:])
    sold = [seat for seat in seats[reached + 30:reached + 80:5] if client.set(seat, "sold", nx=True)]
    time.sleep(2)
    return sum(client.get(seat) != b"sold" for seat in sold)


def find_fault(folder):
    front.gateway(rig.Cluster(folder))
    subprocess.Popen(["node", "-e", PROXY])
    rig.wait_for(lambda: front.connect(6380), 30, "the proxy").close()
    redis.Redis().set("warm", "up")
    if any(undone := [undone_sales(event) for event in range(3)]):
        return f"given-up writes replaced confirmed sales: {undone} of 10 in each round"


rig.main(find_fault)
