"""A client that says whatever a test wants, and shares no code with the real one.

Packets are written and read in the text form of Protocol Buffers, which protoc translates.
"""

import ctypes
import io
import random
import re
import socket
import ssl
import struct
import subprocess

from harness import TIMEOUT_S, ROOT, roamtree

ROLES = ["read-only", "read-write", "operator", "server"]
GREETING = b"roamtree" + struct.pack("<II", 2, 0)
# The wire types of Protocol Buffers. The remaining one begins with its size.
VARINT, FIXED_BYTES = 0, {1: 8, 5: 4}
XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
XXH3.argtypes, XXH3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64


class HungUp(Exception):
    pass


def server_id(address):
    return XXH3(address.encode(), len(address)) | 1


def protoc(direction, data):
    return subprocess.run(["protoc", f"--{direction}=roamtree.pb.Packet", "proto/packet.proto"],
                          cwd=ROOT, input=data, stdout=subprocess.PIPE, check=True).stdout


def decode(packet):
    return " ".join(protoc("decode", packet).decode().split())


def frame(packet):
    return struct.pack("<II", len(packet), XXH3(packet, len(packet)) & 0xFFFFFFFF) + packet


def field(name, text):
    """The first number of that name."""
    return int(re.search(rf"\b{name}: (\d+)", text)[1])


def encoded_field(number, packet):
    """The first field of that number, with its tag. For when there is no time to run protoc."""
    stream = io.BytesIO(packet)

    def varint():
        byte = stream.read(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * varint()

    while True:
        start = stream.tell()
        found, wire_type = divmod(varint(), 8)
        if wire_type == VARINT:
            varint()
        else:
            stream.read(FIXED_BYTES.get(wire_type) or varint())
        if found == number:
            return packet[start:stream.tell()]


def tls_context(credentials, side=ssl.PROTOCOL_TLS_CLIENT):
    """Believes anybody. Shows no certificate if `credentials` is None."""
    context = ssl.SSLContext(side)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if credentials:
        context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    return context


def connect(address, source="127.0.0.1"):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), TIMEOUT_S, (source, 0))


class Link:
    """Connected and greeted. Raises HungUp, here and later, if the server will not have it."""

    def __init__(self, address, context=None, sender=None, source="127.0.0.1"):
        self.sender = sender or random.SystemRandom().getrandbits(63)
        self.cluster = 0
        self.socket = connect(address, source)
        try:
            if context:
                self.socket = context.wrap_socket(self.socket)
        except (ssl.SSLError, ConnectionError) as error:
            raise HungUp from error
        greeting = self.read(len(GREETING))
        assert greeting.startswith(b"roamtree")
        self.write(greeting)

    def write(self, data):
        try:
            self.socket.sendall(data)
        except (ssl.SSLError, ConnectionError) as error:
            raise HungUp from error

    def read(self, size):
        data = b""
        while len(data) < size:
            try:
                more = self.socket.recv(size - len(data))
            except (ssl.SSLError, ConnectionError) as error:
                raise HungUp from error
            if not more:
                raise HungUp
            data += more
        return data

    def encode(self, text):
        text = f"cluster: {self.cluster} sender: {self.sender} {text}"
        return frame(protoc("encode", text.encode()))

    def send(self, text):
        self.write(self.encode(text))

    def read_packet(self):
        size, _ = struct.unpack("<II", self.read(8))
        return self.read(size)

    def receive(self):
        return decode(self.read_packet())

    def await_words(self, words):
        """Returns the first packet that has them."""
        while words not in (packet := self.receive()):
            pass
        return packet

    def catch_up(self):
        """Returns what came until the server answered a new question, that answer included."""
        self.send("control { directory_query { known_version: 1000000000 } }")
        packets = self.receive()
        while "directory_answer" not in packets:
            packets += " " + self.receive()
        self.cluster = field("cluster", packets)
        return packets

    def call(self, continuation):
        """Repeats it until there is a result, as a client would, and returns that packet."""
        while True:
            self.send(f"continuations {{ call: 1 timeout_ms: 60000 {continuation} }}")
            reply = self.await_words("replies")
            if not re.search("UNAVAILABLE|OVERLOADED|IN_DOUBT", reply):
                return reply


class Locked:
    """A cluster with TLS, and ways to come at it."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.certs = cluster.directory / "certs"
        self.addresses = cluster.addresses.split(",")

    def __call__(self, holder, *arguments, **options):
        return self.cluster(*arguments, "--credentials", self.certs / holder, **options)

    def issue(self, role, name, *flags):
        roamtree("certs", "--dir", self.certs, "--role", role, "--name", name, *flags)
        return name

    def link(self, holder, address=None, **options):
        link = Link(address or self.addresses[0], tls_context(self.certs / holder), **options)
        link.catch_up()
        return link

    def home_of(self, key):
        """Its address and its group."""
        trace = self.link("read-only").call(f'key: "{key}" policy: 2 trace {{}}')
        step = re.findall(r"steps {[^}]*move: HOME", trace)[-1]
        home = next(a for a in self.addresses if server_id(a) == field("process", step))
        return home, field("group", step)
