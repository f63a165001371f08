"""A relay in front of an S3 server, which delays whole requests and counts what is read of parts."""

import contextlib
import http.client
import http.server
import random
import socketserver
import threading
import time
from collections import Counter

STRAGGLE_SECONDS = (2.5, 9)


class SlowRelay(socketserver.ThreadingTCPServer):
    """A request that it holds still takes effect, though its sender has given up or died."""

    daemon_threads, request_queue_size = True, 4096

    def __init__(self, port: int, seed: int) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.target, self.port, self.rng = port, self.server_address[1], random.Random(seed)
        self.mean_seconds = 0.0
        self.straggling = 0.0
        """The share of requests that take seconds more."""
        self.unanswered = 0.0
        """The share that take effect and get no answer."""
        self.spoils = ""
        """Parts whose paths contain this are read with their last bit flipped."""
        self.silences = ""
        """Parts whose paths contain this fall silent half way through a read or before a write's answer."""
        self.silence_ends = threading.Event()
        self.holds_parts_until: threading.Event | None = None
        """A write of a part waits for the event that is here when it comes."""
        self.read_bytes: Counter[str] = Counter()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.silence_ends.set()
        self.shutdown()
        self.server_close()

    def delay(self) -> float:
        straggles = self.rng.random() < self.straggling
        return self.rng.uniform(0, 2 * self.mean_seconds) + straggles * self.rng.uniform(*STRAGGLE_SECONDS)


class _Handler(http.server.BaseHTTPRequestHandler):
    server: SlowRelay
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle(self) -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()

    def relay(self) -> None:
        relay, length = self.server, int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(length)) < length:
            raise ConnectionResetError
        is_part = ".safetensors" in self.path.partition("?")[0]
        if self.command == "PUT" and is_part and (release := relay.holds_parts_until):
            release.wait()
        time.sleep(relay.delay())
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", relay.target)) as store:
            store.request(self.command, self.path, body or None, dict(self.headers))
            answer = store.getresponse()
            data = answer.read()
        if relay.rng.random() < relay.unanswered:
            raise ConnectionResetError
        is_silent = is_part and relay.silences and relay.silences in self.path
        if self.command == "PUT" and is_silent:
            relay.silence_ends.wait()
        if self.command == "GET" and is_part and answer.status < 300:
            relay.read_bytes[self.path] += len(data)
            if relay.spoils and relay.spoils in self.path:
                data = data[:-1] + bytes([data[-1] ^ 1])
        self.send_response_only(answer.status)
        headers = {"Content-Length": str(len(data)), **dict(answer.getheaders())}
        for name in headers.keys() - {"Transfer-Encoding"}:
            self.send_header(name, headers[name])
        self.end_headers()
        if is_silent:
            self.wfile.write(data[: len(data) // 2])
            relay.silence_ends.wait()
            data = data[len(data) // 2 :]
        self.wfile.write(data)

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = relay
