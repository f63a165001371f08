"""An S3 bucket in memory, whose every request a test can hold, fail or deliver again."""

import contextlib
import hashlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit


class Request(NamedTuple):
    """A listing has the method LIST, and its prefix for a key."""

    method: str
    key: str
    headers: Any
    query: dict
    body: bytes

    @property
    def client(self):
        return self.headers["Authorization"].partition("Credential=")[2].partition("/")[0]


class ScriptedBucket(ThreadingHTTPServer):
    """`script(request)` gives the status, the body and the headers of each answer, as `perform` does."""

    request_queue_size = 512
    page = None
    """The most keys in one answer to a listing."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.objects, self.script, self._lock = {}, self.perform, threading.Lock()
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def url(self, prefix, client="anyone"):
        endpoint = f"http://127.0.0.1:{self.server_port}"
        keys = f"access_key_id={client}&secret_access_key=none"
        return f"s3://bucket/{prefix}?endpoint={endpoint}&{keys}&disable_system_certificates=true"

    def under(self, prefix):
        return {key: body for key, body in self.objects.copy().items() if key.startswith(prefix)}

    def perform(self, request):
        method, key, headers, query, body = request
        with self._lock:
            held = self.objects.get(key)
            if method == "LIST":
                return 200, _listing(self.under(key), key, query, self.page), {}
            if held is None and (method in ("GET", "HEAD") or headers["If-Match"]):
                return 404, b"", {}
            if held is not None and (
                headers["If-None-Match"] or headers["If-Match"] not in (None, _tag(held))
            ):
                return 412, b"", {}
            if source := headers["x-amz-copy-source"]:
                if (body := self.objects.get(unquote(source).partition("bucket/")[2])) is None:
                    return 404, b"", {}
                self.objects[key] = body
                return 200, f"<CopyObjectResult><ETag>{_tag(body)}</ETag></CopyObjectResult>".encode(), {}
            if method == "PUT":
                self.objects[key] = body
                return 200, b"", {"ETag": _tag(body)}
            if method == "DELETE":
                self.objects.pop(key, None)
                return 204, b"", {}
        if not headers["Range"]:
            return 200, held, {"ETag": _tag(held)}
        first, last = map(int, headers["Range"].removeprefix("bytes=").split("-"))
        extent = f"bytes {first}-{min(last, len(held) - 1)}/{len(held)}"
        return 206, held[first : last + 1], {"ETag": _tag(held), "Content-Range": extent}


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def answer(self):
        url, length = urlsplit(self.path), int(self.headers["Content-Length"] or 0)
        query, body = dict(parse_qsl(url.query)), self.rfile.read(length)
        if len(body) < length:
            raise ConnectionResetError
        target = (self.command, unquote(url.path).removeprefix("/bucket/"))
        target = ("LIST", query.get("prefix", "")) if "list-type" in query else target
        status, body, headers = self.server.script(Request(*target, self.headers, query, body))
        self.send_response_only(status)
        usual = {"Content-Length": len(body), "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
        for header in (usual | headers).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_GET = do_HEAD = do_PUT = do_DELETE = answer


def _tag(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


def _listing(objects, prefix, query, page):
    delimiter, after = query.get("delimiter"), query.get("continuation-token") or query.get("start-after", "")
    folders = {key: prefix + key[len(prefix) :].split("/")[0] for key in objects}
    folders = {key: folder for key, folder in folders.items() if delimiter and folder != key}
    time = "<LastModified>2026-01-01T00:00:00Z</LastModified>"
    files = sorted(it for it in objects.keys() - folders.keys() if it > after)
    facts = {it: f"<Size>{len(objects[it])}</Size><ETag>{_tag(objects[it])}</ETag>" for it in files[:page]}
    entries = [f"<Contents><Key>{it}</Key>{facts[it]}{time}</Contents>" for it in facts]
    if len(facts) < len(files):
        entries.append(f"<NextContinuationToken>{max(facts)}</NextContinuationToken>")
    entries += [f"<CommonPrefixes><Prefix>{it}/</Prefix></CommonPrefixes>" for it in {*folders.values()}]
    return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()
