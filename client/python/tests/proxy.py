"""A proxy before one gateway, whose rule decides what becomes of each request."""
import contextlib
import json
import ssl
import threading
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, Callable, Iterable, Iterator, NamedTuple
from urllib.parse import urlencode


class Reply(NamedTuple):
    status: int
    headers: dict[str, str]
    pieces: Iterable[bytes]


class Request(NamedTuple):
    target: str
    headers: dict[str, str]
    body: bytes | None

    @property
    def name(self) -> str:
        return self.target.removeprefix("/v1/").partition("?")[0]

    def send(self, address: str) -> Reply:
        link = HTTPConnection(address, timeout=60)
        link.request("POST" if self.body else "GET", self.target, self.body, self.headers)
        response = link.getresponse()

        def lines() -> Iterator[bytes]:
            with contextlib.closing(link), response:
                yield from response

        is_stream = response.headers.get_content_type() == "text/event-stream"
        return Reply(response.status, dict(response.headers), lines() if is_stream else list(lines()))


def page(status: int, body: Any = None) -> Reply:
    """Makes an answer of the proxy's own, in HTML or in JSON."""
    text, kind = ("<html>Sorry</html>", "text/html") if body is None else (json.dumps(body), "application/json")
    return Reply(status, {"Content-Type": kind}, [text.encode()])


def ask(address: str, path: str, **body: Any) -> dict[str, Any]:
    reply = Request("/v1/" + path, {}, json.dumps(body).encode() if body else None).send(address)
    return {"status": reply.status, **json.loads(b"".join(reply.pieces))}


def events(address: str, path: str, **query: str) -> Iterator[dict[str, Any]]:
    for line in Request(f"/v1/{path}?{urlencode(query)}", {}, None).send(address).pieces:
        if line.startswith(b"data: "):
            yield json.loads(line[6:])


class NoTls(ssl.SSLContext):
    """Lets a connection have a token function without a secured cluster."""

    def wrap_socket(self, sock: Any, *others: Any, **named: Any) -> Any:
        return sock


class Proxy(ThreadingHTTPServer):
    """A rule that returns None drops the connection."""
    request_queue_size = 100

    def __init__(self, gateway: str) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.gateway, self.address = gateway, f"127.0.0.1:{self.server_port}"
        self.rule: Callable[[Request], Reply | None] = self.pass_on
        self.cuts = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def pass_on(self, request: Request) -> Reply:
        return request.send(self.gateway)

    def cut_streams(self) -> None:
        self.cuts += 1

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    server: Proxy

    def do_GET(self) -> None:
        with contextlib.suppress(OSError, HTTPException):
            cuts = self.server.cuts
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if reply := self.server.rule(Request(self.path, dict(self.headers), body or None)):
                self.send_response_only(reply.status)
                for name, value in reply.headers.items():
                    if name.lower() not in ("content-length", "connection"):
                        self.send_header(name, value)
                self.end_headers()
                for piece in reply.pieces:
                    if cuts != self.server.cuts and not isinstance(reply.pieces, list):
                        return
                    self.wfile.write(piece)

    do_POST = do_GET
