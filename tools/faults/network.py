"""TCP proxies in front of the control nodes, which hold back the bytes that one node sends to another."""

import asyncio
import os
import socket
import struct
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, partial

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
ANY = -1
HEADER = struct.Struct("=IHHII")

Address = tuple[str, int]


class Network:
    """All nodes use the same addresses, so a connection's owner is found as `ss` finds it."""

    def __init__(self, host: str, pids: Callable[[], dict[str, int]]) -> None:
        self.cuts: set[tuple[str, str]] = set()
        # Raising this ends each connection whose bytes are held, so that they never arrive.
        self.resets = 0
        # Raising a node's number silences the connections that it has now, as a firewall that forgets them does.
        self.forgotten: Counter[str] = Counter()
        self.bytes_a_second: dict[str, int] = {}
        self.slowed_bytes = 0
        self._host = host
        self._pids = pids
        self._owners: dict[str, str] = {}
        self._connections: set[asyncio.Task[None] | None] = set()
        self._servers: dict[int, asyncio.Server] = {}
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def forward(self, node: str, host: str, port: int, to_port: int) -> None:
        """Closes any earlier proxy to that port."""
        if earlier := self._servers.get(to_port):
            self._loop.call_soon_threadsafe(earlier.close)
        serve = asyncio.start_server(partial(self._serve, node, to_port), host, port)
        self._servers[to_port] = asyncio.run_coroutine_threadsafe(serve, self._loop).result()

    async def _serve(self, node: str, to_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # The loop holds its tasks only weakly.
        self._connections.add(asyncio.current_task())
        caller = cache(lambda: self._owner(writer.get_extra_info("peername"), writer.get_extra_info("sockname")))
        with suppress(OSError):
            node_reader, node_writer = await asyncio.open_connection(self._host, to_port)
            await asyncio.gather(
                self._pump(reader, node_writer, lambda: (caller(), node), node, inbound=True),
                self._pump(node_reader, writer, lambda: (node, caller()), node, inbound=False),
            )
        writer.close()
        self._connections.discard(asyncio.current_task())

    async def _pump(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        link: Callable[[], tuple[str, str]],
        node: str,
        inbound: bool,
    ) -> None:
        forgotten = self.forgotten[node]
        with suppress(OSError):
            while True:
                data = await reader.read(1 << 16)
                resets = self.resets
                while self.cuts and link() in self.cuts:
                    await asyncio.sleep(0.05)
                if data and forgotten != self.forgotten[node]:
                    continue
                if inbound and node in self.bytes_a_second:
                    self.slowed_bytes += len(data)
                    await asyncio.sleep(len(data) / self.bytes_a_second[node])
                if not data or resets != self.resets:
                    break
                writer.write(data)
                await writer.drain()
        if forgotten == self.forgotten[node]:
            writer.close()

    def _owner(self, source: Address, target: Address) -> str:
        """This holds up every link while it runs, so one search of the nodes' sockets serves many connections."""
        name = f"socket:[{_inode(source, target)}]"
        if name not in self._owners:
            self._owners = {file: node for node, pid in self._pids().items() for file in _open_files(pid)}
        return self._owners.get(name, "")


def _inode(source: Address, target: Address) -> int:
    """Asks the kernel for one TCP socket, by sock_diag(7). Reading /proc/net would take long on a machine with many."""
    (from_host, from_port), (to_host, to_port) = source, target
    ends = struct.pack("!HH16s16s", from_port, to_port, socket.inet_aton(from_host), socket.inet_aton(to_host))
    request = struct.pack("=BBxxi36sIq", socket.AF_INET, socket.IPPROTO_TCP, ANY, ends, 0, ANY)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(HEADER.pack(HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request)
        reply = kernel.recv(4096)
    found = HEADER.unpack_from(reply)[1] == SOCK_DIAG_BY_FAMILY
    return int(struct.unpack_from("=68xI", reply, HEADER.size)[0]) if found else 0


def _open_files(pid: int) -> Iterator[str]:
    with suppress(OSError):
        for descriptor in os.scandir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                yield os.readlink(descriptor)
