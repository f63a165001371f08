"""A real S3 server for tests: SeaweedFS, on loopback."""

from __future__ import annotations

import contextlib
import json
import socket
import subprocess
import sys
import time
from pathlib import Path

WEED = Path(sys.executable).with_name("weed")
BUCKET = "checkpoints"
ACCESS_KEY, SECRET_KEY = "stepwise", "not-a-real-secret"
SERVICES = ("master", "volume", "filer", "s3")
START_SECONDS = 120
START_TRIES = 3


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)
        ]


class Seaweed:
    """One server with one bucket, which checks signatures."""

    def __init__(self, folder: Path, volumes: int = 32) -> None:
        folder.mkdir(parents=True)
        self.folder, self.volumes = folder, volumes
        self.ports: dict[str, int] = {}
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "tests", "credentials": credentials, "actions": ["Admin"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.process: subprocess.Popen | None = None

    def url(self, prefix: str, bucket: str = BUCKET, secret: str = SECRET_KEY) -> str:
        endpoint = f"http://127.0.0.1:{self.ports['s3.port']}"
        return f"s3://{bucket}/{prefix}?endpoint={endpoint}&access_key_id={ACCESS_KEY}&secret_access_key={secret}"

    def start(self) -> None:
        """Another process may take a port between our finding it free and the server's binding it."""
        flags = [f"{service}.port{kind}" for service in SERVICES for kind in ("", ".grpc")]
        for tries_left in reversed(range(START_TRIES)):
            self.ports = dict(zip(flags, free_ports(len(flags)), strict=True))
            try:
                return self._start_on_these_ports()
            except RuntimeError:
                if not tries_left or "address already in use" not in (self.folder / "log").read_text():
                    raise

    def _start_on_these_ports(self) -> None:
        options = {
            **self.ports,
            "dir": self.folder,
            "ip": "127.0.0.1",
            "ip.bind": "127.0.0.1",
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 64,
            "volume.max": self.volumes,
            "s3": "true",
            "s3.config": self.folder / "s3.json",
            "s3.autoCreateBucket": "false",
            "s3.port.iceberg": 0,
            "s3.port.lance": 0,
        }
        with (self.folder / "log").open("a") as log:
            command = [WEED, "server", *(f"-{name}={value}" for name, value in options.items())]
            self.process = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)
        self._wait_for_s3()
        self.shell(f"s3.bucket.create -name {BUCKET}")

    def _wait_for_s3(self) -> None:
        deadline = time.monotonic() + START_SECONDS
        while self.process.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.ports["s3.port"])):
                return
            time.sleep(0.1)
        raise RuntimeError(f"SeaweedFS did not start:\n{(self.folder / 'log').read_text()[-2000:]}")

    def shell(self, command: str) -> str:
        master = f"127.0.0.1:{self.ports['master.port']}.{self.ports['master.port.grpc']}"
        arguments = [WEED, "shell", f"-master={master}"]
        return subprocess.run(
            arguments, input=command, capture_output=True, text=True, timeout=START_SECONDS
        ).stdout

    def stop(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
