"""The Python package, on real servers."""

import asyncio
import concurrent.futures
import contextlib
import gc
import importlib.util
import inspect
import itertools
import multiprocessing
import os
import pickle
import re
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import BUILD, ROOT, TIMEOUT_S, free_ports, request_id, wait_until

sys.path.insert(0, str(BUILD / "python"))
import roamtree  # noqa: E402
from roamtree._calls import PAGE_ROWS  # noqa: E402

WITH_PACKAGE = {**os.environ, "PYTHONPATH": str(BUILD / "python")}


class Awaiting:
    """An AsyncClient that looks like a Client, so that one test serves both."""

    def __init__(self, *arguments, **options):
        self.client = roamtree.AsyncClient(*arguments, **options)

    def __getattr__(self, name):
        async def finish(started):
            return [row async for row in started] if name == "scan" else await started

        method = getattr(self.client, name)
        if name in ("close", "counters"):
            return method
        return lambda *arguments, **options: asyncio.run(finish(method(*arguments, **options)))


@pytest.fixture(params=[roamtree.Client, Awaiting], ids=["blocking", "asyncio"])
def client_type(request):
    return request.param


@pytest.fixture
def index(cluster, client_type):
    with contextlib.closing(client_type(cluster.addresses, timeout=TIMEOUT_S)) as client:
        yield client


def raised(expected, call, *arguments, **options):
    with pytest.raises(expected) as caught:
        call(*arguments, **options)
    return caught.value


def test_both_clients_take_the_same_arguments():
    def methods(kind):
        return {name: inspect.signature(method).parameters
                for name, method in vars(kind).items() if not name.startswith("_")}

    assert methods(roamtree.Client) == methods(roamtree.AsyncClient) != {}


def test_writes_and_their_outcomes(index, key):
    assert index.get(key) is None
    assert raised(roamtree.ConditionNotMet, index.put, key, "x", if_present=True).entry is None
    index.insert(key, "é\0", ttl=1000)
    taken = raised(roamtree.AlreadyExists, index.insert, key, "bob")
    assert taken.entry.value == b"\xc3\xa9\0" and 500 < taken.entry.ttl < 1500
    assert abs(taken.entry.expires_at - time.time() - 1000) < 500
    assert pickle.loads(pickle.dumps(taken)).entry == taken.entry

    # An empty value is a value, and an empty condition is a condition.
    assert raised(roamtree.ConditionNotMet, index.put, key, "x", if_value="").entry is not None
    assert index.put(key, b"", if_value="é\0", return_previous=True).value == taken.entry.value
    assert index.get(key) == b"" and index.get_entry(key) == (b"", None, None)
    assert "leaf" in index.explain_get(key).path[-1].node
    raised(roamtree.ConditionNotMet, index.delete, key, if_value="x")
    assert index.delete(key, return_previous=True) == (b"", None, None)
    raised(roamtree.NotFound, index.delete, key)
    assert index.counters().bytes_sent > 0


def test_bad_input_changes_nothing(index, key):
    for options in ({"ttl": 0}, {"ttl": 1e30}, {"ttl": float("nan")}, {"timeout": -1},
                    {"request_id": ""}, {"request_id": "not an ID"}):
        raised(roamtree.BadInput, index.put, key, "x", **options)
    assert "16384" in str(raised(roamtree.BadInput, index.put, key, bytes(16385)))
    raised(TypeError, index.put, key, 7)
    raised(TypeError, index.load, [(key, "x"), (key, None)])
    raised(roamtree.BadInput, roamtree.Client, "127.0.0.1:1", policy="guess")
    assert index.get(key) is None
    index.close()
    assert "closed" in str(raised(ValueError, index.get, key))


def test_a_request_id_repeats_the_first_answer(index, key):
    for number, name in enumerate((roamtree.new_request_id(), request_id())):
        index.insert(f"{key}{number}", "alice", request_id=name)
        index.insert(f"{key}{number}", "alice", request_id=name)
        raised(roamtree.BadInput, index.insert, f"{key}{number}", "bob", request_id=name)
    old = request_id(age_s=3600)
    assert str(raised(roamtree.Unknown, index.put, key, "x", request_id=old).request_id) == old


def test_scans_cross_pages(index, key):
    prefix = key.encode() + b"\xff"
    # Some keys are others followed by a zero byte, which is where a page resumes.
    rows = sorted((prefix + b"%04d" % (number // 3) + bytes(number % 3), b"%d" % number,
                   4e9 + 0.001 if number % 2 else None) for number in range(2 * PAGE_ROWS))
    index.load([*rows, (key, "below"), (key[:-1] + "0", "above")])
    assert list(index.scan(prefix=prefix)) == rows
    assert list(index.scan(prefix=prefix, reverse=True)) == rows[::-1]
    assert list(index.scan(rows[5][0], limit=PAGE_ROWS + 1)) == rows[5:PAGE_ROWS + 6]
    assert list(index.scan(end=rows[7][0], prefix=prefix, reverse=True)) == rows[6::-1]
    assert list(index.scan(limit=0)) == []


def test_a_cluster_out_of_reach_refuses(client_type):
    index = client_type(f"127.0.0.1:{free_ports(1)}", timeout=TIMEOUT_S * 10)
    raised(roamtree.Refused, index.put, "key", "value", timeout=0.05)
    raised(roamtree.Refused, lambda: list(index.scan(timeout=0.05)))


def test_tls(locked, client_type, key):
    cluster = locked.cluster
    writer, reader = (client_type(cluster.addresses, timeout=TIMEOUT_S,
                                  credentials=Path(cluster.credentials).with_name(role))
                      for role in ("read-write", "read-only"))
    writer.put(key, "secret")
    assert reader.get(key) == b"secret"
    assert "read-only" in str(raised(roamtree.BadInput, reader.delete, key))
    raised(roamtree.BadInput, client_type(cluster.addresses, credentials=b"/no/\xff").get, key)


def test_threads_share_a_client(index, key):
    def write_and_read(number):
        index.insert(f"{key}{number}", str(number))
        return int(index.get(f"{key}{number}"))

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        assert list(pool.map(write_and_read, range(200))) == list(range(200))


def test_cancelled_calls_disturb_no_others(cluster, key):
    async def main():
        async with roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S) as index:
            await index.load((f"{key}{number}", str(number)) for number in range(5000))
            calls = [asyncio.create_task(index.get(f"{key}{number}")) for number in range(5000)]
            await asyncio.sleep(0)
            assert all([call.cancel() for call in calls[::2]])
            return await asyncio.wait_for(asyncio.gather(*calls[1::2]), TIMEOUT_S)

    assert list(map(int, asyncio.run(main()))) == list(range(1, 5000, 2))


def test_nothing_is_left_behind(cluster, client_type, key):
    def in_use():
        gc.collect()
        return len(os.listdir("/proc/self/fd")) + len(os.listdir("/proc/self/task"))

    before = in_use()
    closed = [client_type(cluster.addresses, timeout=TIMEOUT_S) for _ in range(5)]
    # An exception keeps its frames alive, which must not keep the client open.
    errors = [raised(roamtree.NotFound, index.delete, key) for index in closed]
    for index in closed:
        index.close()
    wait_until(lambda: in_use() <= before)
    assert errors


def test_each_write_happens_once_while_servers_are_killed(new_cluster):
    cluster, numbers, stored = new_cluster(), itertools.count(), []

    async def insert_until(stop, index):
        while not stop.is_set():
            seat = b"%08d" % next(numbers)
            # If a retry were applied again, this would raise AlreadyExists.
            await index.insert(seat, seat)
            stored.append(seat)
            await asyncio.sleep(0.02)

    def kill_each():
        for victim in range(3):
            wait_until(lambda goal=len(stored) + 200: len(stored) > goal)
            # The pause makes sure that calls are waiting for this server, if it leads any group.
            cluster.pause(victim)
            time.sleep(0.05)
            cluster.kill(victim)
            wait_until(lambda goal=len(stored) + 200: len(stored) > goal)
            cluster.up()

    async def main():
        stop = asyncio.Event()
        async with roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S) as index:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(50):
                    tasks.create_task(insert_until(stop, index))
                await asyncio.to_thread(kill_each)
                stop.set()
            assert index.counters().retries > 0
            assert [row async for row in index.scan()] == [(s, s, None) for s in sorted(stored)]

    asyncio.run(main())


def test_a_write_in_doubt_is_unknown_and_can_be_repeated(new_cluster, client_type):
    cluster, value = new_cluster(), bytes(16384)
    index = client_type(cluster.addresses, timeout=TIMEOUT_S)
    index.put("warm", "up", make_request_id=True)
    cluster.pause(0, 1, 2)
    sent = index.counters().bytes_sent
    with concurrent.futures.ThreadPoolExecutor() as pool:
        write = pool.submit(index.insert, "seat", value, make_request_id=True)
        wait_until(lambda: index.counters().bytes_sent > sent + len(value))
        index.close()
        unknown = raised(roamtree.Unknown, write.result)
    cluster.resume(0, 1, 2)

    index = client_type(cluster.addresses, timeout=TIMEOUT_S)
    assert unknown.request_id.version == 7
    for _ in range(2):
        index.insert("seat", value, request_id=unknown.request_id)
    assert index.get("seat") == value


@pytest.mark.parametrize("call", ["roamtree.Client().get('k')",
                                  "asyncio.run(roamtree.AsyncClient().get('k'))"])
def test_ctrl_c_ends_a_call(call):
    # A server that never answers shows when the call has begun.
    with socket.create_server(("127.0.0.1", 0)) as silent:
        silent.settimeout(TIMEOUT_S)
        address = f"127.0.0.1:{silent.getsockname()[1]}"
        script = ("import asyncio, roamtree, signal\n"
                  "signal.signal(signal.SIGINT, signal.default_int_handler)\n"
                  + call.replace("Client()", f"Client('{address}', timeout=1e6)"))
        with subprocess.Popen([sys.executable, "-c", script], env=WITH_PACKAGE, text=True,
                              stderr=subprocess.PIPE) as program:
            try:
                with silent.accept()[0]:
                    waits_in = Path(f"/proc/{program.pid}/stat")
                    wait_until(lambda: waits_in.read_text().rpartition(")")[2].split()[0] == "S")
                    program.send_signal(signal.SIGINT)
                    assert program.communicate(timeout=TIMEOUT_S)[1].endswith("KeyboardInterrupt\n")
            finally:
                program.kill()


@pytest.mark.parametrize("error", [KeyboardInterrupt, RuntimeError])
def test_an_exception_while_results_are_handed_out_loses_none(cluster, key, error):
    """A signal's handler may raise at any step. Here each step of the first results has its turn."""
    index = roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S)

    def raise_at_the_step(frame, event, _):
        nonlocal steps_left
        if frame.f_code.co_name != "_deliver":
            return None
        frame.f_trace_opcodes = True
        steps_left -= event == "opcode"
        if steps_left == 0:
            raise error
        return raise_at_the_step

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        loop.set_exception_handler(lambda *_: None)
        loop.run_until_complete(index.put(key, "ann"))
        for steps_left in range(1, 150):
            calls = [loop.create_task(index.get(key)) for _ in range(20)]
            waiting = loop.create_task(asyncio.wait(calls, timeout=TIMEOUT_S))
            sys.settrace(raise_at_the_step)
            try:
                loop.run_until_complete(waiting)
            except KeyboardInterrupt:
                loop.run_until_complete(waiting)
            finally:
                sys.settrace(None)
            assert steps_left == 0
            assert [call.done() and call.result() for call in calls] == [b"ann"] * 20


def test_nor_does_a_second_as_the_delivery_resumes(cluster, key):
    index = roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S)
    points = [("c_call", "set_result"), ("call", "_deliver")]

    def raise_at_each_point(frame, event, function):
        name = function.__name__ if event == "c_call" else frame.f_code.co_name
        if points[:1] == [(event, name)] and frame.f_code.co_name == "_deliver":
            del points[0]
            raise KeyboardInterrupt

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        call = loop.create_task(index.get(key))
        waiting = loop.create_task(asyncio.wait([call], timeout=TIMEOUT_S))
        while not waiting.done():
            sys.setprofile(raise_at_each_point)
            with contextlib.suppress(KeyboardInterrupt):
                loop.run_until_complete(waiting)
            sys.setprofile(None)
        assert not points and call.done()


def assert_succeeds_in_child(job, *args):
    def run():
        job(*args)
        # pytest-xdist may run tests on a bare thread, and Python 3.11 then fails to end the child.
        os._exit(0)

    child = multiprocessing.get_context("fork").Process(target=run, daemon=True)
    child.start()
    child.join(TIMEOUT_S)
    assert child.exitcode == 0


def test_forks_with_calls_in_flight(cluster, key):
    blocking = roamtree.Client(cluster.addresses, timeout=TIMEOUT_S)
    index = roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S)

    async def insert_and_read(name):
        await asyncio.gather(*(index.insert(f"{key}{name}/{n}", name) for n in range(200)))
        assert [row.value async for row in index.scan(prefix=f"{key}{name}/")] == [name.encode()] * 200

    def in_child(name):
        asyncio.run(insert_and_read(name))
        blocking.insert(key + name, name)
        blocking.close()
        index.close()

    async def main():
        for number in range(4):
            blocking.put(key, "parent")
            in_flight = asyncio.create_task(insert_and_read(f"parent{number}"))
            for _ in range(2):
                await asyncio.sleep(0)
            assert_succeeds_in_child(in_child, f"child{number}")
            await asyncio.wait_for(in_flight, TIMEOUT_S)
            assert blocking.get(f"{key}child{number}") == b"child%d" % number

    asyncio.run(main())


def test_a_child_may_take_over_its_parents_idle_loop(cluster, key):
    index = roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S)
    with asyncio.Runner() as runner:
        runner.run(index.insert(key, "parent"))
        assert_succeeds_in_child(lambda: runner.run(index.delete(key, if_value="parent")))


def test_the_wheel_runs_the_program_in_the_reference(cluster, tmp_path):
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--target",
                    tmp_path, BUILD / "dist" / max(os.listdir(BUILD / "dist"))], check=True)
    blocks = dict(re.findall(r"^```(\w+)\n(.*?)^```", (ROOT / "docs/python.md").read_text(), re.M | re.S))
    (tmp_path / "seats.py").write_text(blocks["python"])
    output = subprocess.check_output([sys.executable, "-E", tmp_path / "seats.py"], text=True,
                                     env={"ROAMTREE_CLUSTER": cluster.addresses})
    assert output == blocks["console"].partition("\n")[2]


@pytest.mark.skipif(not importlib.util.find_spec("mypy"),
                    reason="mypy is installed only by `scripts/test all`")
def test_the_type_hints():
    subprocess.run([sys.executable, "-m", "mypy", "--strict", "--cache-dir", os.devnull,
                    ROOT / "bindings/python/roamtree"], check=True)


def test_load_takes_a_dict(index, key):
    assert index.load({key + "A1": "alice"}) == 0
    assert index.get(key + "A1") == b"alice"


@pytest.mark.parametrize("expires_at", [0, 0.0, -5, 600, 1.7e9])
def test_a_row_that_has_ended_is_counted_and_erases_nothing(index, key, expires_at):
    index.put(key, "sold")
    with pytest.warns(roamtree.EndedRowsWarning, match="1 rows"):
        assert index.load([(key, "held", expires_at)]) == 1
    assert index.get(key) == b"sold"


def test_an_argument_of_the_wrong_shape_raises(index, key):
    for rows in ("ab", ["ab"], ("k1", "v1"), [b"ab"], [{key, "v"}], [{"key": key, "value": "v"}],
                 [(key,)], [(key, "v", None, None)], [(key, "v", True)], [(key, "v", "5")],
                 [roamtree.Entry(b"v", None, None)]):
        raised(TypeError, index.load, rows)
    for expires_at in time.time() * 1000, float("nan"), float("inf"):
        raised(roamtree.BadInput, index.load, [(key, "v", expires_at)])
    for options in {"ttl": True}, {"ttl": "5"}, {"if_present": "false"}, {"if_value": False}:
        raised(TypeError, index.put, key, "v", **options)
    for options in {"start": None}, {"end": 0}, {"prefix": []}, {"limit": True}, {"reverse": "no"}:
        with pytest.raises(TypeError):
            list(index.scan(**options))
    assert index.get(key) is None


@pytest.mark.parametrize("ttl", [16.1, 600.0004, 100.0005, 100.0015, 100.0025, 100.0625, 100.1875])
def test_a_repeat_of_the_commands_write_has_the_same_time_to_live(cluster, index, key, ttl):
    once = request_id()
    cluster("insert", key, "ann", "--ttl", ttl, "--request-id", once)
    index.insert(key, "ann", ttl=ttl, request_id=once)


@pytest.mark.parametrize("spare", [0, 1])
def test_asyncio_refuses_calls_until_there_are_descriptors(cluster, spare):
    script = f"""if True:
        import asyncio, contextlib, os, resource, roamtree
        async def main():
            index, files = roamtree.AsyncClient("{cluster.addresses}", timeout={TIMEOUT_S}), []
            resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
            with contextlib.suppress(OSError):
                while True:
                    files.append(open(os.devnull))
            del files[:{spare}]
            with contextlib.suppress(roamtree.Refused):
                await index.get("absent")
            files.clear()
            assert await index.get("absent") is None
        asyncio.run(main())"""
    subprocess.run([sys.executable, "-c", script], env=WITH_PACKAGE, check=True, timeout=TIMEOUT_S)
