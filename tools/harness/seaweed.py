"""A real S3 server for tests: SeaweedFS, on loopback."""

from __future__ import annotations

import contextlib
import json
import socket
import subprocess
import sys
import time
from pathlib import Path

from harness.network import reserved_port

WEED = Path(sys.executable).with_name("weed")
BUCKET = "checkpoints"
ACCESS_KEY, SECRET_KEY = "stepwise", "not-a-real-secret"
SERVICES = ("master", "volume", "filer", "s3")
START_SECONDS = 120


class Seaweed:
    """One server with one bucket, which checks signatures."""

    def __init__(self, folder: Path, volumes: int = 32) -> None:
        folder.mkdir(parents=True)
        self.folder, self.volumes = folder, volumes
        self.ports: dict[str, int] = {}
        self._reservations = contextlib.ExitStack()
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "tests", "credentials": credentials, "actions": ["Admin"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.process: subprocess.Popen | None = None

    def url(self, prefix: str, bucket: str = BUCKET, secret: str = SECRET_KEY) -> str:
        endpoint = f"http://127.0.0.1:{self.ports['s3.port']}"
        return f"s3://{bucket}/{prefix}?endpoint={endpoint}&access_key_id={ACCESS_KEY}&secret_access_key={secret}"

    def start(self) -> None:
        flags = [f"{service}.port{kind}" for service in SERVICES for kind in ("", ".grpc")]
        self.ports = {flag: self._reservations.enter_context(reserved_port()) for flag in flags}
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
        self._reservations.close()
