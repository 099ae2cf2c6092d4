import contextlib
import json
import socket
import threading
import time
from http.client import HTTPResponse
from typing import Callable, Iterator
from urllib.parse import urlencode

from ._errors import HawserError, Refused, Unavailable
from ._gateways import LINK_FAILURES, Gateways, is_passing, pause, read_answer
from ._snapshot import Snapshot
from ._values import Json

_STANDS_STILL = "A watch stands still if a group is down, a share is closed or no history is kept. See hawser status."


class LiveCopy:
    """Follows GET /v1/watch on a thread of its own, and goes on at another gateway when that breaks."""

    def __init__(self, gateways: Gateways, pattern: str) -> None:
        self.latest = Snapshot(pattern)
        self.problem: Exception = Unavailable("No copy has arrived in time. " + _STANDS_STILL)
        self._gateways, self._pattern = gateways, pattern
        self._position = ""
        self._heard = time.monotonic()
        self._downloads = 0
        self._changed = threading.Condition()
        self._socket: socket.socket | None = None
        self._end: Exception | None = None
        threading.Thread(target=self._follow, name="hawser-watch", daemon=True).start()

    def wait(self, condition: Callable[[Snapshot], object], until: float) -> Snapshot | None:
        """Returns the first snapshot that it sees pass, or None at the deadline."""
        while True:
            if self._end:
                raise self._end
            if condition(seen := self.latest):
                return seen
            with self._changed:
                seconds = min(until - time.monotonic(), threading.TIMEOUT_MAX)
                if seconds <= 0 or not self._changed.wait_for(lambda: self.latest is not seen or self._end, seconds):
                    return None

    def await_first(self, patience: float) -> None:
        """A download may take as long as it likes, provided that it goes on. It may begin again once."""
        while not self.wait(lambda now: now.time, self._heard + patience):
            if time.monotonic() >= self._heard + patience:
                raise self.problem

    def close(self, why: Exception | None = None) -> None:
        with self._changed:
            self._end = self._end or why or HawserError("The connection has been closed.")
            self._changed.notify_all()
        if self._socket:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def _follow(self) -> None:
        while not self._end:
            link = self._gateways.dial()
            try:
                link.connect()
                self._socket = link.sock
                query = {"pattern": self._pattern, **({"after": self._position} if self._position else {})}
                with self._gateways.send(link, "watch?" + urlencode(query)) as response:
                    if response.status == 200:
                        self._take(response)
                    else:
                        self._on_refusal(response.status, read_answer(response).get("error"))
            except TimeoutError:
                self.problem = Unavailable(f"{link.host}:{link.port} is silent. {_STANDS_STILL}")
            except LINK_FAILURES as failure:
                self.problem = Unavailable(f"{link.host}:{link.port}: {failure}")
            except Exception as failure:
                self.close(failure)
            self._gateways.give_up(link)
            pause(float("inf"))

    def _on_refusal(self, status: int, error: str) -> None:
        if is_passing(status):
            self.problem = Unavailable(error)
        elif self._position and status != 401:
            # The history no longer has the position, or the token may not read all of it. A new copy needs neither.
            self._position = ""
        else:
            raise Refused(error)

    def _take(self, response: HTTPResponse) -> None:
        draft = self.latest if self._position else Snapshot(self._pattern)
        entries: list[Json] = []
        self._downloads += 1
        for position, event in _events(response):
            if "error" in event or self._end:
                self.problem = Unavailable(event.get("error"))
                return
            entries += event["entries"]
            if self._downloads <= 2:
                self._heard = time.monotonic()
            if position:
                draft, entries = draft._after(entries, event["time"]), []
                with self._changed:
                    self.latest, self._position = draft, position
                    self._changed.notify_all()


def _events(response: HTTPResponse) -> Iterator[tuple[str, Json]]:
    fields: dict[bytes, bytes] = {}
    for line in response:
        name, _, text = line.rstrip(b"\r\n").partition(b": ")
        if name:
            fields[name] = text
        elif b"data" in fields:
            yield fields.get(b"id", b"").decode(), json.loads(fields[b"data"])
            fields = {}
