"""A client of the Redis protocol."""
import socket


class Error(str):
    """An error reply."""


class Wire:
    """Gives a status or an error with its mark, such as +PONG, and any other string as text."""

    def __init__(self, port, timeout=35, host="127.0.0.1", wrap=None):
        self.sock = socket.create_connection((host, port), timeout)
        if wrap:
            self.sock = wrap(self.sock)
        self.file = self.sock.makefile("rb")

    def line(self, marked):
        return marked

    def string(self, content):
        return content.decode(errors="surrogateescape")

    def send(self, *commands):
        self.write_all(commands)

    def write_all(self, commands):
        parts = []
        for words in commands:
            words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
            parts += [b"*%d\r\n" % len(words)] + [b"$%d\r\n%s\r\n" % (len(w), w) for w in words]
        self.sock.sendall(b"".join(parts))

    def read(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2].decode(errors="replace")
        if kind == b"_" or (kind in b"$*" and rest == "-1"):
            return None
        if kind == b"$":
            return self.string(self.file.read(int(rest) + 2)[:-2])
        if kind in b"*%":
            return [self.read() for _ in range(int(rest) * (2 if kind == b"%" else 1))]
        return int(rest) if kind == b":" else self.line(kind.decode(errors="replace") + rest)

    def many(self, commands):
        self.write_all(commands)
        return [self.read() for _ in commands]

    def ask(self, *words):
        return self.many([words])[0]

    def close(self):
        self.file.close()
        self.sock.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()


class PlainWire(Wire):
    """Leaves the marks out, gives an error as an Error, and sends without delay."""

    def __init__(self, port, timeout=45):
        super().__init__(port, timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def line(self, marked):
        return Error(marked[1:]) if marked[0] == "-" else marked[1:]
