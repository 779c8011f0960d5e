"""A connection to this machine's gateway."""

import socket

from record import BAD, DONE, NO, REFUSED, UNKNOWN


class Redis:
    class Error(str):
        pass

    def __init__(self, overlap):
        self.socket = socket.create_connection(("127.0.0.1", 6379))
        self.file = self.socket.makefile("rb")
        self.send(["RT.OVERLAP", overlap])
        self.reply()

    def send(self, *commands):
        self.socket.sendall(
            "".join(
                f"*{len(c)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in c) for c in commands
            ).encode()
        )

    def call(self, *words: str) -> str | None:
        self.send(words)
        return self.reply()

    def close(self) -> None:
        self.file.close()
        self.socket.close()

    def reply(self):
        text = self.file.readline().decode()
        if not text.endswith("\r\n"):
            raise ConnectionError
        if text[0] == "*":
            return [self.reply() for _ in range(int(text[1:]))]
        if text[0] != "$":
            return (Redis.Error if text[0] == "-" else str)(text[1:-2])
        if int(text[1:]) < 0:
            return None
        if len(body := self.file.read(int(text[1:]) + 2)) < int(text[1:]) + 2:
            raise ConnectionError
        return body[:-2].decode()


def outcome_of(reply):
    return (
        {"R": REFUSED, "U": UNKNOWN}.get(reply[0], BAD)
        if isinstance(reply, Redis.Error)
        else NO
        if reply is None
        else DONE
    )
