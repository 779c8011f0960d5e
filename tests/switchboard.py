"""A network that can be cut, in either direction, without privileges.

Others dial a server's advertised port, which the switchboard relays to the port where it listens.
A cut holds bytes back and a heal delivers them, as TCP would: late, and in order.
"""

import asyncio
import collections
import contextlib
import threading

# Whoever dials without the shim.
OUTSIDE = "127.0.0.1"


async def cancel(tasks):
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


class Switchboard:
    """Machines are named by the addresses that they dial from."""

    def __init__(self):
        self.cuts = set()
        self.bytes_to = collections.Counter()
        self.withheld = []
        self._marker = None
        self._rates = {}
        self._busy_until = {}
        self._stalls = {}
        self._delays = {}
        self._routes = {}
        self._listeners = []
        self._connections = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def relay(self, machine, advertised_port, port):
        def accept(*caller):
            joined = self._join(*caller, *self._routes[advertised_port])
            self._connections.append(self._loop.create_task(joined))

        async def listen():
            server = await asyncio.start_server(accept, OUTSIDE, advertised_port)
            self._listeners.append(self._loop.create_task(server.serve_forever()))

        self.reroute(machine, advertised_port, port)
        self._run(listen())

    def reroute(self, machine, advertised_port, port):
        """New connections to a port that is being relayed go to this machine."""
        self._routes[advertised_port] = (machine, port)

    def cut(self, senders, receivers):
        self.cuts = self.cuts | {(a, b) for a in senders for b in receivers}

    def heal(self):
        self.cuts = set()

    def throttle(self, machine, bytes_per_s):
        """Slows all that a machine receives, whoever dialled."""
        self._rates = {**self._rates, machine: bytes_per_s}

    def stall(self, machine, seconds):
        """Stops in the middle of each large piece that a machine receives, as after a loss."""
        self._stalls = {**self._stalls, machine: seconds}

    def distance(self, caller, machines, round_trip_s):
        """Delays the caller's new connections to these machines, and TCP's handshake too."""
        self._delays = {**self._delays, **{(caller, to): round_trip_s / 2 for to in machines}}

    def withhold(self, marker):
        """A piece with these bytes breaks its sender's connection, and waits for `deliver`."""
        self._marker = marker

    def deliver(self):
        async def send():
            for writer, data in self.withheld:
                writer.write(data)
                writer.write_eof()

        self._marker = None
        self._run(send())

    def hang_up(self):
        """Closes every connection, so that what a cut is holding back is lost."""
        self._run(cancel(self._connections))

    def close(self):
        self._run(cancel(self._listeners))
        self.hang_up()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run(self, coroutine):
        asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _join(self, from_caller, to_caller, machine, port):
        caller = to_caller.get_extra_info("peername")[0]
        with contextlib.closing(to_caller), contextlib.suppress(OSError):
            if delay := self._delays.get((caller, machine)):
                await asyncio.sleep(2 * delay)
                from_caller = self._delayed(from_caller, delay)
                await asyncio.sleep(delay)
            from_server, to_server = await asyncio.open_connection(OUTSIDE, port)
            if delay:
                from_server = self._delayed(from_server, delay)
            await asyncio.gather(self._pump(from_caller, to_server, to_caller, (caller, machine)),
                                 self._pump(from_server, to_caller, to_server, (machine, caller)))

    def _delayed(self, reader, seconds):
        later = asyncio.StreamReader()

        async def carry():
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    self._loop.call_later(seconds, later.feed_data, data)
            self._loop.call_later(seconds, later.feed_eof)

        self._connections.append(self._loop.create_task(carry()))
        return later

    async def _pump(self, reader, writer, back, direction):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                data = await reader.read(1 << 16)
                while direction in self.cuts:
                    await asyncio.sleep(0.01)
                if not data:
                    return
                if self._marker and self._marker in data:
                    self.withheld.append((writer, data))
                    back.close()
                    await writer.wait_closed()
                    return
                self.bytes_to[direction[1]] += len(data)
                await self._wait_for_room(direction[1], len(data))
                if direction[1] in self._stalls and len(data) > 1 << 14:
                    writer.write(data[:len(data) // 2])
                    data = data[len(data) // 2:]
                    await asyncio.sleep(self._stalls[direction[1]])
                writer.write(data)
                await writer.drain()

    async def _wait_for_room(self, machine, size):
        if machine in self._rates:
            now = self._loop.time()
            # A late wake-up must not cost any of the rate.
            start = max(self._busy_until.get(machine, 0), now - 0.05)
            self._busy_until[machine] = start + size / self._rates[machine]
            await asyncio.sleep(self._busy_until[machine] - now)
