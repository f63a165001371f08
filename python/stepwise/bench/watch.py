"""What an open dashboard and a Prometheus server ask of a cluster, so that their cost can be measured."""

from __future__ import annotations

import contextlib
import http.client
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlencode

from stepwise.bench.site import Site

PAGE_SECONDS = 2.0
SCRAPE_SECONDS = 3.0


@contextlib.contextmanager
def watching(site: Site) -> Iterator[list[int]]:
    """Polls one master as the page does, and scrapes every master. Gives the size of each answer so far."""
    masters = site.session.status()["masters"]
    credentials = site.cluster.credentials if site.cluster else site.options.credentials
    page = ["/api/overview", "/api/history?" + urlencode({"workspace": site.workspace})]
    duties = [(masters[0], page, PAGE_SECONDS), *((it, ["/metrics"], SCRAPE_SECONDS) for it in masters)]
    stopped, context = threading.Event(), _context(Path(credentials)) if credentials else None
    answers: list[int] = []

    def poll(master: str, paths: list[str], seconds: float) -> None:
        while not stopped.wait(seconds):
            with contextlib.suppress(OSError, http.client.HTTPException):
                answers.extend(_fetch(master, context, paths))

    for duty in duties:
        threading.Thread(target=poll, args=duty, daemon=True).start()
    try:
        yield answers
    finally:
        stopped.set()


def _context(folder: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # Nodes' certificates do not hold their addresses.
    context.check_hostname = False
    context.load_verify_locations(folder / "ca.pem")
    context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    return context


def _fetch(master: str, context: ssl.SSLContext | None, paths: list[str]) -> Iterator[int]:
    connection: http.client.HTTPConnection
    if context:
        connection = http.client.HTTPSConnection(master, timeout=10, context=context)
    else:
        connection = http.client.HTTPConnection(master, timeout=10)
    with contextlib.closing(connection):
        for path in paths:
            connection.request("GET", path)
            response = connection.getresponse()
            body = response.read()
            if response.status == http.client.OK:
                yield len(body)
