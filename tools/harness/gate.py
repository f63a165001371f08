"""A relay in front of the store, which can fail in the ways that a network does."""

import contextlib
import socket
import threading
from typing import Literal


class Gate:
    def __init__(self, port: int) -> None:
        self.state: Literal["open", "shut", "mute"] = "open"
        """Shut, it hangs up on everyone. Mute, it lets requests take effect and passes on no answer."""
        self.target, self.listener = port, socket.create_server(("127.0.0.1", 0), backlog=4096)
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def close(self) -> None:
        hang_up(self.listener)
        self.listener.close()

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.relay, args=self.listener.accept()[:1], daemon=True).start()

    def relay(self, caller: socket.socket) -> None:
        with (
            contextlib.suppress(OSError),
            caller,
            socket.create_connection(("127.0.0.1", self.target)) as store,
        ):
            answers = threading.Thread(target=self.pump, args=(store, caller, {"open"}), daemon=True)
            answers.start()
            self.pump(caller, store, {"open", "mute"})
            answers.join()

    def pump(self, source: socket.socket, sink: socket.socket, passing: set[str]) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and self.state in passing:
                sink.sendall(data)
        hang_up(source)
        hang_up(sink)


def hang_up(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
