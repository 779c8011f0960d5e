"""What those who lack a gateway's password can do to it, with many connections and addresses."""

import contextlib
import resource
import time

import pytest
from gateway import encode
from harness import MAX_VALUE_BYTES, wait_until

PASSWORD = "open sesame"


@pytest.fixture
def locked(cluster, new_gateway, tmp_path):
    (tmp_path / "password").write_text(PASSWORD + "\n")
    return lambda *flags: new_gateway(cluster, "--password-file", tmp_path / "password", *flags)


@pytest.fixture
def connect():
    """Makes connections, and closes them after the test."""
    with contextlib.ExitStack() as held:
        yield lambda gateway, source="127.0.0.1": held.enter_context(
            contextlib.closing(gateway.wire(source=source)))


def commands_read(user):
    return int(user("INFO").partition("total_commands_processed:")[2].split()[0])


@pytest.mark.sanitized
@pytest.mark.parametrize("hosts, count, per_s", [(1, 30, 10), (100, 300, 100)])
def test_guesses_are_slow_on_any_number_of_connections(locked, connect, hosts, count, per_s):
    """A busy machine only makes them slower."""
    gateway = locked()
    began = time.monotonic()
    guessers = [connect(gateway, f"127.0.1.{1 + number % hosts}") for number in range(count)]
    for number, guesser in enumerate(guessers):
        guesser.send(("AUTH", number) if number % 2 else ("HELLO", 3, "AUTH", "default", number))
    assert connect(gateway)("AUTH", PASSWORD) == "OK"
    assert {guesser.read().code for guesser in guessers} == {"WRONGPASS"}
    # A second's worth is free, and the last is charged after its answer.
    assert time.monotonic() - began >= (count - 1) / per_s - 1.01


@pytest.mark.sanitized
def test_a_client_behind_guessers_at_its_own_address_keeps_its_place(locked, connect, key):
    gateway = locked("--client-timeout", 3)
    for number in range(50):
        connect(gateway).send(("AUTH", number))
    assert connect(gateway).pipeline(("AUTH", PASSWORD), ("GET", key)) == ["OK", None]


@pytest.mark.sanitized
def test_a_gateway_stops_while_passwords_wait(locked, connect):
    gateway = locked()
    user = connect(gateway)
    assert user("AUTH", PASSWORD) == "OK"
    guessers = [connect(gateway, "127.0.0.9") for _ in range(300)]
    for number, guesser in enumerate(guessers):
        guesser.send(("AUTH", number))
    asked = iter(range(2, 1_000_000))
    wait_until(lambda: commands_read(user) - next(asked) == 300)
    gateway.close()
    assert {guesser.read().code for guesser in guessers} <= {"WRONGPASS", "REFUSED"}


@pytest.mark.sanitized
@pytest.mark.parametrize("shortage", ["connections", "descriptors"])
def test_strangers_at_several_addresses_make_way_for_a_client(locked, connect, shortage):
    gateway = locked(*(["--max-connections", 100] if shortage == "connections" else []))
    if shortage == "descriptors":
        resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (128, 128))
    first, slow = connect(gateway), connect(gateway)
    assert first("AUTH", PASSWORD) == "OK"
    for number in range(200):
        connect(gateway, f"127.0.1.{1 + number % 5}")
    assert connect(gateway)("AUTH", PASSWORD) == "OK"
    assert slow("AUTH", PASSWORD) == "OK"
    assert first("ECHO", "still here") == "still here"


def test_strangers_who_fill_the_buffers_cost_no_client_its_connection(locked, connect):
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most_files < 4096:
        pytest.skip("a process may have too few connections here")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gateway = locked("--max-buffer-mib", 64, "--client-timeout", 600)
    user = connect(gateway)
    assert user("AUTH", PASSWORD) == "OK"
    long_command = encode("ECHO", "v" * 20 * MAX_VALUE_BYTES)
    user.socket.sendall(long_command[:-2])
    # Each has a command read, and leaves one of 600 empty words unfinished, which takes 32 KiB.
    for number in range(2400):
        stranger = connect(gateway, f"127.0.1.{1 + number % 2}")
        stranger.socket.sendall(b"PING\r\n*601\r\n" + b"$0\r\n\r\n" * 600)
        assert stranger.read().code == "NOAUTH"
    user.socket.sendall(long_command[-2:])
    assert len(user.read()) == 20 * MAX_VALUE_BYTES
