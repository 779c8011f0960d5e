"""However a caller stops waiting, its write does not overtake its later calls, and its iterators
keep their places."""

import asyncio
import contextlib
import functools
import itertools
import signal
import subprocess
import sys
import time

import pytest
from harness import PATIENTLY, ROAMTREE, TIMEOUT_S, free_ports, wait_until
from test_python import PAGE_ROWS, WITH_PACKAGE, roamtree

HELD = "the given-up value"
# A write that was still being retried would have had several more attempts by then.
SETTLING_S = 1


@pytest.fixture
def fleet(new_fleet):
    """No write of HELD reaches a server before `assert_the_sale_lasts`."""
    fleet = new_fleet(switched=True)
    fleet("put", "seat", "free", *PATIENTLY)
    fleet.switchboard.withhold(HELD.encode())
    return fleet


def await_an_attempt(fleet):
    wait_until(lambda: fleet.switchboard.withheld)


def assert_the_sale_lasts(fleet):
    fleet.switchboard.deliver()
    time.sleep(SETTLING_S)
    assert fleet("get", "seat", *PATIENTLY).stdout == "sold\n"


@contextlib.contextmanager
def interrupted_once(condition):
    """Raises KeyboardInterrupt in a blocking call that has begun, as a signal's handler would."""
    def interrupt(frame, event, function):
        if event == "c_call" and function is roamtree._native.take:
            wait_until(condition)
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        sys.setprofile(interrupt)
        yield


@pytest.mark.parametrize("awaits_the_task", [True, False])
@pytest.mark.parametrize("write", [
    lambda index: index.put("seat", HELD),
    lambda index: index.atomic([roamtree.steps.put("basket", ""), roamtree.steps.put("seat", HELD)]),
    lambda index: index.load({"seat": HELD})], ids=["put", "atomic", "load"])
def test_a_cancelled_task(fleet, write, awaits_the_task):
    async def sell():
        async with roamtree.AsyncClient(fleet.addresses, timeout=TIMEOUT_S, policy="ship") as index:
            task = asyncio.create_task(write(index))
            await asyncio.to_thread(await_an_attempt, fleet)
            task.cancel()
            if awaits_the_task:
                await asyncio.wait([task])
            await index.put("seat", "sold")
            assert_the_sale_lasts(fleet)

    asyncio.run(sell())


def test_ctrl_c_in_a_blocking_call(fleet):
    with roamtree.Client(fleet.addresses, timeout=TIMEOUT_S, policy="ship") as index:
        with interrupted_once(lambda: fleet.switchboard.withheld):
            index.put("seat", HELD)
        index.put("seat", "sold")
        assert_the_sale_lasts(fleet)


def test_a_closed_client(fleet):
    async def hold():
        async with roamtree.AsyncClient(fleet.addresses, timeout=TIMEOUT_S, policy="ship") as index:
            task = asyncio.create_task(index.put("seat", HELD))
            await asyncio.to_thread(await_an_attempt, fleet)
        await task

    with pytest.raises(roamtree.Unknown):
        asyncio.run(hold())
    fleet("put", "seat", "sold", *PATIENTLY)
    assert_the_sale_lasts(fleet)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_command_that_a_signal_stops(fleet, number):
    with subprocess.Popen(["env", "--default-signal", ROAMTREE, "put", "seat", HELD, "--cluster",
                           fleet.addresses, "--timeout", str(TIMEOUT_S)]) as command:
        await_an_attempt(fleet)
        command.send_signal(number)
        assert command.wait(TIMEOUT_S) == -number
    fleet("put", "seat", "sold", *PATIENTLY)
    assert_the_sale_lasts(fleet)


def test_a_command_that_runs_out_of_time(fleet):
    # As little as it takes to send the write.
    times = (0.004 * 1.5**number for number in itertools.count())
    wait_until(lambda: fleet("put", "seat", HELD, "--timeout", next(times), expect=None).returncode == 4)
    fleet("put", "seat", "sold", *PATIENTLY)
    assert_the_sale_lasts(fleet)


@pytest.mark.parametrize("forks", [False, True])
def test_a_server_begins_no_write_of_a_client_that_was_killed(new_cluster, forks):
    cluster = new_cluster()
    script = f"""if True:
        import os, threading, roamtree
        index = roamtree.Client("{cluster.addresses}", timeout={TIMEOUT_S}, policy="ship")
        for _ in range(10):
            index.put("seat", "free")
        input("ready\\n")
        if {forks} and os.fork() == 0:
            print("forked", flush=True)
            os.read(0, 1)
            os._exit(0)
        sent = index.counters().bytes_sent
        threading.Thread(target=index.put, args=("seat", "x" * 8000)).start()
        while index.counters().bytes_sent < sent + 8000:
            pass
        os.kill(os.getpid(), 9)"""
    with subprocess.Popen([sys.executable, "-c", script], env=WITH_PACKAGE, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        assert program.stdout.readline() == "ready\n"
        cluster.pause(0, 1, 2)
        print(file=program.stdin, flush=True)
        program.wait(TIMEOUT_S)
        assert program.stdout.readline() == ("forked\n" if forks else "")
        cluster.resume(0, 1, 2)
        time.sleep(SETTLING_S)
        assert cluster("get", "seat", *PATIENTLY).stdout == "free\n"


def test_a_forbidden_write_that_ends_as_unknown_holds_up_nothing(new_cluster):
    cluster = new_cluster(3, "--tls")
    certs = cluster.directory / "certs"
    cluster("certs", "--dir", certs, "--role", "read-write", "--name", "shop", "--write", "shop/")
    with roamtree.Client(cluster.addresses, credentials=certs / "shop", timeout=TIMEOUT_S) as index:
        def is_unknown(start, end):
            with pytest.raises((roamtree.Unknown, roamtree.Refused)) as ended:
                index.take(start, end, timeout=0.1)
            return ended.type is roamtree.Unknown

        for bounds in [("orders/", "shop0"), ("shop/", "users/")]:
            index.put("shop/stock", "10")
            cluster.pause(0, 1, 2)
            wait_until(functools.partial(is_unknown, *bounds))
            cluster.resume(0, 1, 2)
            assert index.get("shop/stock") == b"10"


def loaded_keys(cluster, key):
    keys = [f"{key}{number:05}".encode() for number in range(2 * PAGE_ROWS + 7)]
    with roamtree.Client(cluster.addresses, timeout=TIMEOUT_S) as index:
        index.load(dict.fromkeys(keys, ""))
    return keys


@pytest.mark.parametrize("reverse", [False, True])
def test_an_interrupted_scan_goes_on(cluster, key, reverse):
    keys = sorted(loaded_keys(cluster, key), reverse=reverse)[:-1]
    with roamtree.Client(cluster.addresses, timeout=TIMEOUT_S) as index:
        scan = index.scan(prefix=key, reverse=reverse, limit=len(keys))
        rows = list(itertools.islice(scan, PAGE_ROWS))
        with interrupted_once(lambda: True):
            next(scan)
        assert [row.key for row in [*rows, *scan]] == keys


def test_an_interrupted_watch_goes_on(cluster, key):
    with roamtree.Client(cluster.addresses, timeout=TIMEOUT_S) as index:
        watch = index.watch(prefix=key, wait=TIMEOUT_S)
        next(watch)
        with interrupted_once(lambda: True):
            next(watch)
        index.put(key, "sold")
        assert [change.value for change in next(watch).changes] == [b"sold"]


def test_a_scan_and_a_watch_go_on_after_a_cancelled_step(cluster, key):
    keys = loaded_keys(cluster, key)

    async def cancel_a_step(iterator):
        step = asyncio.ensure_future(anext(iterator))
        await asyncio.sleep(0)
        with pytest.raises(RuntimeError):
            await anext(iterator)
        assert step.cancel()
        await asyncio.wait([step])

    async def read():
        async with roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S) as index:
            scan = index.scan(prefix=key)
            rows = [await anext(scan) for _ in range(PAGE_ROWS)]
            await cancel_a_step(scan)
            assert [row.key for row in rows + [row async for row in scan]] == keys

            watch = index.watch(prefix=key, wait=TIMEOUT_S)
            await anext(watch)
            await cancel_a_step(watch)
            await index.put(key, "sold")
            assert [change.value for change in (await anext(watch)).changes] == [b"sold"]

    asyncio.run(read())


def test_a_refused_step_is_not_the_end():
    with roamtree.Client(f"127.0.0.1:{free_ports(1)}", timeout=0.05) as index:
        scan = index.scan()
        for _ in range(3):
            with pytest.raises(roamtree.Refused):
                next(scan)


@pytest.mark.parametrize("steps", [0, 1])
@pytest.mark.parametrize("method", ["scan", "watch"])
def test_closing_ends_a_scan_or_a_watch(cluster, key, method, steps):
    with roamtree.Client(cluster.addresses, timeout=TIMEOUT_S) as index:
        index.load({key + "a": "", key + "b": ""})
        with contextlib.closing(getattr(index, method)(prefix=key)) as items:
            for _ in range(steps):
                next(items)
        assert next(items, None) is None

    async def read():
        async with roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S) as index:
            async with contextlib.aclosing(getattr(index, method)(prefix=key)) as items:
                for _ in range(steps):
                    await anext(items)
            assert await anext(items, None) is None

    asyncio.run(read())


def test_a_watch_begins_though_each_step_is_cancelled_at_once(spread):
    async def poll():
        async with roamtree.AsyncClient(spread.addresses, credentials=spread.credentials,
                                        timeout=TIMEOUT_S) as index:
            watch = index.watch(whole_instants=True)
            while True:
                step = asyncio.ensure_future(anext(watch))
                await asyncio.sleep(0)
                if not step.cancel():
                    return step.result()
                await asyncio.sleep(0.01)

    assert asyncio.run(asyncio.wait_for(poll(), TIMEOUT_S)).is_instant


def test_a_watch_begins_though_each_step_is_interrupted(spread):
    script = f"""if True:
        import contextlib, signal, roamtree
        index = roamtree.Client("{spread.addresses}", credentials="{spread.credentials or ''}",
                                timeout={TIMEOUT_S})
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        # One beginning may by chance fit into one step.
        for _ in range(3):
            watch, batch = index.watch(whole_instants=True, wait=0.001), None
            while batch is None:
                with contextlib.suppress(KeyboardInterrupt):
                    signal.setitimer(signal.ITIMER_REAL, 0.005)
                    batch = next(watch)
                    signal.setitimer(signal.ITIMER_REAL, 0)
            assert batch.is_instant"""
    subprocess.run([sys.executable, "-c", script], env=WITH_PACKAGE, timeout=TIMEOUT_S, check=True)


def test_a_cancelled_steps_reads_do_not_make_a_later_batch_empty(new_cluster):
    cluster = new_cluster()

    async def read():
        async with roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S) as index:
            watch = index.watch(prefix="seat", wait=1)
            await anext(watch)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(anext(watch), 0.6)
            await index.put("seat", "sold")
            cluster.pause(0, 1, 2)
            step = asyncio.ensure_future(anext(watch))
            await asyncio.wait([step], timeout=2)
            cluster.resume(0, 1, 2)
            assert [change.value for change in (await step).changes] == [b"sold"]

    asyncio.run(read())


@pytest.mark.parametrize("earlier_rows", [0, 1])
def test_first_rows_that_a_cancelled_step_read_are_brought_up_to_date(cluster, key, earlier_rows):
    async def read():
        async with roamtree.AsyncClient(cluster.addresses, timeout=TIMEOUT_S) as index:
            await index.load([(key + "a", "free")] * earlier_rows)
            watch = index.watch(prefix=key, with_rows=True, wait=2 * TIMEOUT_S)
            step = asyncio.ensure_future(anext(watch))
            await asyncio.sleep(0)
            assert step.cancel()
            await anext(index.watch(prefix=key, with_rows=True))
            await index.put(key + "b", "sold")
            values = []
            async for batch in watch:
                values += [change.value for change in batch.changes]
                if batch.in_force:
                    return values

    assert asyncio.run(asyncio.wait_for(read(), TIMEOUT_S)) == [b"free"] * earlier_rows + [b"sold"]
