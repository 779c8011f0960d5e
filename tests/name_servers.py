"""Runs a command where host names must be looked up with DNS. For test_names.py.

    unshare --net --mount ... python3 name_servers.py FOLDER COMMAND...

There are two name servers, and the first is silent while FOLDER/silent exists. The name all.test
stands for 127.0.1.1 to 127.0.1.3, and any other for 127.0.0.1.
"""

import socket
import subprocess
import sys
import threading
from pathlib import Path

FOLDER = Path(sys.argv[1])
HEADER_BYTES = 12
TYPE_A = b"\0\1"


def serve(listener, may_be_silent):
    while True:
        query, asker = listener.recvfrom(512)
        if may_be_silent and (FOLDER / "silent").exists():
            continue
        question = query[HEADER_BYTES:query.index(0, HEADER_BYTES) + 5]
        hosts = [f"127.0.1.{n}" for n in (1, 2, 3)] if question.startswith(b"\3all") else ["127.0.0.1"]
        answers = [b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4" + socket.inet_aton(host) for host in hosts
                   if question[-4:-2] == TYPE_A]
        header = query[:2] + b"\x81\x80\0\1\0" + bytes([len(answers)]) + bytes(4)
        listener.sendto(header + question + b"".join(answers), asker)


(FOLDER / "resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\noptions timeout:1\n")
subprocess.run(["mount", "--bind", FOLDER / "resolv.conf", "/etc/resolv.conf"], check=True)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
for address in "127.0.0.2", "127.0.0.3":
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    threading.Thread(target=serve, args=(server, address == "127.0.0.2"), daemon=True).start()
sys.exit(subprocess.run(sys.argv[2:]).returncode)
