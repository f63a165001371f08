"""A bucket whose server has a certificate from a private authority."""

import contextlib
import http.server
import ssl
import subprocess
import threading

import pytest

import stepwise as sw

COMMANDS = (
    "req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=authority -days 2",
    "req -newkey rsa:2048 -nodes -keyout s3.key -out s3.csr -subj /CN=s3",
    "x509 -req -in s3.csr -CA ca.pem -CAkey ca.key -CAcreateserial -out s3.pem -days 2 -extfile names",
)


@pytest.fixture
def requests(tmp_path, monkeypatch):
    """The method and the size of each request that has reached a bucket, which keeps nothing."""
    seen = []

    class Empty(http.server.BaseHTTPRequestHandler):
        def answer(self):
            seen.append((self.command, len(self.rfile.read(int(self.headers.get("content-length", 0))))))
            is_listing = "list-type" in self.path
            body = b"<ListBucketResult/>" if is_listing else b"<Error><Code>NoSuchKey</Code></Error>"
            self.send_response(200 if is_listing or self.command == "PUT" else 404)
            self.send_header("etag", '"1"')
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body * (self.command != "HEAD"))

        do_GET = do_HEAD = do_PUT = answer

    (tmp_path / "names").write_text("subjectAltName=IP:127.0.0.1")
    for command in COMMANDS:
        subprocess.run(["openssl", *command.split()], cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "s3.pem", tmp_path / "s3.key")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Empty) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "made-up")
        yield seen
        server.shutdown()


def test_large_writes_and_small_requests_trust_the_bundle(requests, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "ca.pem"))
    with sw.local(1, 1) as cluster, cluster.session("w") as session:
        session.write(sw.Graph().variable("t", (2**20,)), 1.0)
        session.save()
        with contextlib.suppress(sw.Error):  # The bucket forgets what it was given.
            sw.serving.export(cluster.store, "w", "s3://models/out")
    assert any(method == "PUT" and size > 2**22 for method, size in requests)
    assert any(method == "GET" for method, _ in requests)


@pytest.mark.parametrize(("bundle", "cause"), [("", "certificate"), ("/nowhere.pem", "AWS_CA_BUNDLE")])
def test_a_server_that_is_not_trusted_is_named_as_that(requests, tmp_path, monkeypatch, bundle, cause):
    monkeypatch.setenv("AWS_CA_BUNDLE", bundle)
    with pytest.raises(sw.Error, match=cause):
        sw.serving.export("s3://models/store", "w", tmp_path / "out")
    assert not requests
