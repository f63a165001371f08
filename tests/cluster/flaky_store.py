"""An HTTP proxy in front of an S3 server, which fails, throttles or holds up a share of the requests.

python flaky_store.py LISTEN_PORT SERVER_PORT SHARE
"""

import collections
import contextlib
import random
import socket
import sys
import threading
import time

HANG_SECONDS = 40
FAULTS = ("hang", "hang", "hang", "500 Internal Server Error", "503 Slow Down", "reset")


class FlakyStore:
    def __init__(self, server_port: int, share: float, port: int = 0) -> None:
        self.share, self.struck = share, collections.Counter()
        self.answered_bytes = 0
        self._server_port, self._rng = server_port, random.Random(0)
        self._listener = socket.create_server(("127.0.0.1", port), backlog=1024)
        self.port = self._listener.getsockname()[1]

    def serve(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._relay, args=self._listener.accept()[:1], daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _relay(self, client: socket.socket) -> None:
        with (
            contextlib.suppress(OSError),
            client,
            socket.create_connection(("127.0.0.1", self._server_port)) as server,
        ):
            for end in (client, server):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._pass_answers, args=(server, client), daemon=True).start()
            try:
                with client.makefile("rb") as requests:
                    while self._pass_request(requests, client, server):
                        pass
            finally:
                server.shutdown(socket.SHUT_RDWR)

    def _pass_request(self, requests, client: socket.socket, server: socket.socket) -> bool:
        """Says whether the connection goes on."""
        head, left = [], 0
        while (line := requests.readline()).strip():
            head.append(line)
            left = int(line.split(b":")[1]) if line.lower().startswith(b"content-length:") else left
        if not line:
            return False
        fault = self._rng.choice(FAULTS) if self._rng.random() < self.share else None
        self.struck[fault] += 1
        if fault == "reset":
            return False
        if fault == "hang":
            time.sleep(HANG_SECONDS)
        send = server.sendall if fault in (None, "hang") else lambda _: None
        send(b"".join([*head, line]))
        while left and (chunk := requests.read(min(left, 1 << 20))):
            send(chunk)
            left -= len(chunk)
        if fault not in (None, "hang"):
            client.sendall(f"HTTP/1.1 {fault}\r\ncontent-length: 0\r\n\r\n".encode())
        return not left

    def _pass_answers(self, server: socket.socket, client: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(1 << 20):
                self.answered_bytes += len(data)
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)


if __name__ == "__main__":
    proxy = FlakyStore(int(sys.argv[2]), float(sys.argv[3]), int(sys.argv[1]))
    threading.Thread(target=proxy.serve, daemon=True).start()
    while True:
        time.sleep(5)
        print(round(time.time()), proxy.answered_bytes, dict(proxy.struck), flush=True)
