"""Whatever may block runs on a thread of its own, as no timeout covers a name lookup or a token function."""
import contextlib
import socket
import threading
import time
from concurrent.futures import Future, InvalidStateError, wait
from http.client import HTTPConnection
from typing import Any, Callable, Generic, TypeVar

T = TypeVar("T")


def seconds_to(until: float) -> float:
    return max(0.0, min(until - time.monotonic(), threading.TIMEOUT_MAX))


def in_background(work: Callable[[], T], future: "Future[T]") -> "Future[T]":
    """Gives the work's end to the future, unless that has got another. An executor's thread would hold up the exit."""
    def run() -> None:
        with contextlib.suppress(InvalidStateError):
            try:
                future.set_result(work())
            except Exception as failure:
                future.set_exception(failure)

    threading.Thread(target=run, name="hawser-request", daemon=True).start()
    return future


class Exchange(Generic[T]):
    """One request and its answer on a link. Any thread may break it off."""

    def __init__(self, address: str, link: HTTPConnection, quiet: float) -> None:
        """`quiet` is for how many seconds a sound gateway is usually silent."""
        self.address, self.link, self._quiet = address, link, quiet
        self.end: Future[T] = Future()
        self._socket: socket.socket | None = None
        self.hear()

    def hear(self) -> None:
        self.due = time.monotonic() + self._quiet

    def start(self, work: Callable[["Exchange[T]"], T]) -> None:
        def run() -> T:
            try:
                if not self.link.sock:
                    self.link.connect()
                # The link lets go of its socket when a stream begins.
                self._socket = self.link.sock
                self._socket.settimeout(self.link.timeout)
                result = work(self)
            except Exception:
                self.link.close()
                raise
            if self.end.done():
                self.link.close()
            return result

        in_background(run, self.end)

    def result(self, until: float) -> T:
        if not wait([self.end], seconds_to(until)).done:
            self.break_off()
        return self.end.result()

    def break_off(self) -> None:
        with contextlib.suppress(InvalidStateError, OSError):
            self.end.set_exception(TimeoutError("timed out"))
            if self._socket:
                self._socket.shutdown(socket.SHUT_RDWR)


class Tokens:
    """Asks the token function for each request, and goes on with the last token while that fails or is slow."""

    _PATIENCE_SECONDS = 0.25

    def __init__(self, source: str | Callable[[], str] | None) -> None:
        self._source = source
        self._last = None if callable(source) else source
        self._asking: tuple[Future[Any], float] | None = None
        self._lock = threading.Lock()

    def current(self) -> str | None:
        if not callable(self._source):
            return self._last
        with self._lock:
            if not self._asking or self._asking[0].done():
                self._asking = in_background(self._ask, Future()), time.monotonic() + self._PATIENCE_SECONDS
            asking, until = self._asking
        if self._last:
            wait([asking], seconds_to(until))
        else:
            asking.result()
        return self._last

    def _ask(self) -> None:
        assert callable(self._source)
        self._last = self._source()
