"""A relay on real processes. One link stands for a crowd, which a small machine could not run."""

from harness import POLICIES, wait_until
from hostile import server_id

# Enough, in one packet, to make any leaf hot.
BURST = 5000


def test_a_relay_answers_a_hot_leafs_reads_itself_and_never_with_an_old_value(locked, key):
    locked("read-write", "put", key, "first")
    home, group = locked.home_of(key)
    relay = next(address for address in locked.addresses if address != home)
    link = locked.link("read-only", relay)
    policy = POLICIES.index("adaptive")
    read = f'key: "{key}" policy: {policy} group: {group} relay_to: {server_id(home)}'
    burst = link.encode(f"continuations {{ call: 1 timeout_ms: 60000 {read} }}" * BURST)

    def mirrored_reads():
        servers = locked.cluster.status()["servers"]
        return next(each for each in servers if each["address"] == relay)["counters"]["mirrored_reads"]

    def write_and_read(value):
        locked("read-write", "put", key, value)
        link.write(burst)
        replies = ""
        while replies.count("replies {") < BURST:
            replies += link.receive()
        assert replies.count("value:") == replies.count(f'value: "{value}"') > 0

    rounds = iter(range(1_000_000))
    enough = mirrored_reads() + 3 * BURST
    wait_until(lambda: write_and_read(f"round {next(rounds)}") or mirrored_reads() >= enough)
