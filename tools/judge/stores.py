"""A folder and an S3 server, each with what an operator can do to it."""

import contextlib
import json
import shutil
import urllib.parse
import urllib.request
from pathlib import Path

from harness import folders, inject
from harness.gate import Gate
from harness.seaweed import BUCKET, Seaweed


class Folder:
    def __init__(self, path: Path | str) -> None:
        self.path, self.url, self.direct_url = Path(path), str(path), str(path)

    def go_away(self, is_silent: bool) -> inject.Heal:
        return (inject.hang_store if is_silent else inject.unmount_store)(self.path)

    def freeze(self) -> inject.Heal:
        return inject.hang_store(self.path)

    def copy_to(self, backup: Path) -> None:
        folders.copy(self.path, backup)


class Bucket:
    """The cluster reaches it through a gate."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.server = Seaweed(folder)
        stack.callback(shutil.rmtree, folder)
        stack.callback(self.server.stop)
        self.server.start()
        self.gate = stack.enter_context(contextlib.closing(Gate(self.server.ports["s3.port"])))
        self.direct_url = self.server.url("judge")
        self.url = self.direct_url.replace(f":{self.gate.target}", f":{self.gate.port}")

    def go_away(self, is_silent: bool) -> inject.Heal:
        return inject.close_gate(self.gate, "mute" if is_silent else "shut")

    def freeze(self) -> inject.Heal:
        return inject.freeze_server(self.server.process)

    def copy_to(self, backup: Path, path: str = f"/buckets/{BUCKET}/judge") -> None:
        """By the server's own interface to its files, which needs no signature."""
        backup.mkdir()
        for entry in json.loads(self._get(path, "/?limit=100000") or "{}").get("Entries") or ():
            name, is_folder = entry["FullPath"], entry["Mode"] >> 31
            if is_folder:
                self.copy_to(backup / Path(name).name, name)
            elif (data := self._get(name)) is not None:
                (backup / Path(name).name).write_bytes(data)

    def _get(self, path: str, query: str = "") -> bytes | None:
        url = f"http://127.0.0.1:{self.server.ports['filer.port']}{urllib.parse.quote(path)}{query}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(urllib.request.Request(url, headers={"Accept": "application/json"})) as reply:
                return reply.read()
        except urllib.error.HTTPError as error:
            if error.code != 404:
                raise
        return None
