import http.client
import json
import random
import ssl
import threading
import time
from typing import Any, Callable

from ._errors import Refused, Unavailable
from ._values import Json

LINK_FAILURES = (OSError, http.client.HTTPException, json.JSONDecodeError)

# A watch has an event each second. A gateway that is silent for longer is given up.
SILENCE_SECONDS = 5.0
# A gateway answers each request by then, if only that it has run out of time.
LONGEST_ANSWER_SECONDS = 13.0


def is_passing(status: int) -> bool:
    return status in (408, 429, 500, 502, 503, 504, 508)


def pause(until: float) -> bool:
    """Waits a little before the next try, and tells whether there is time for one."""
    time.sleep(max(0.0, min(random.uniform(0.05, 0.25), until - time.monotonic())))
    return time.monotonic() < until


class Gateways:
    """Sends requests to one gateway, and goes on to the next when that fails. Any thread may use it."""

    def __init__(self, addresses: str, token: str | Callable[[], str] | None, tls: ssl.SSLContext | None) -> None:
        self._addresses = [address.strip() for address in addresses.split(",")]
        for address in self._addresses:
            if "/" in address or not address.rpartition(":")[2].isdigit():
                raise ValueError(f"'{address}' is no address. Give host:port, or several with commas between them.")
        random.shuffle(self._addresses)
        self._token, self._tls = token, tls
        self._idle: list[http.client.HTTPConnection] = []
        self._lock = threading.Lock()

    def dial(self) -> http.client.HTTPConnection:
        if self._tls:
            return http.client.HTTPSConnection(self._addresses[0], timeout=SILENCE_SECONDS, context=self._tls)
        return http.client.HTTPConnection(self._addresses[0], timeout=SILENCE_SECONDS)

    def send(self, link: http.client.HTTPConnection, path: str, body: Json | None = None) -> http.client.HTTPResponse:
        token = self._token() if callable(self._token) else self._token
        headers = {"Content-Type": "application/json", **({"Authorization": "Bearer " + token} if token else {})}
        text = None if body is None else json.dumps(body, separators=(",", ":")).encode()
        link.request("GET" if body is None else "POST", "/v1/" + path, text, headers)
        return link.getresponse()

    def give_up(self, link: http.client.HTTPConnection) -> None:
        link.close()
        with self._lock:
            if self._addresses[0].replace("[", "").replace("]", "") == f"{link.host}:{link.port}":
                self._addresses = self._addresses[1:] + self._addresses[:1]
        self.close()

    def ask_once(self, path: str, body: Json | None, until: float) -> Json:
        """Returns the answer with its "status". A link that has failed gives 503, and no outcome."""
        with self._lock:
            link = self._idle.pop() if self._idle else self.dial()
        try:
            left = max(0.1, until - time.monotonic())
            link.timeout = min(left, max(SILENCE_SECONDS, left / 2), LONGEST_ANSWER_SECONDS)
            if link.sock:
                link.sock.settimeout(link.timeout)
            response = self.send(link, path, body)
            answer: Json = {**read_answer(response), "status": response.status}
        except LINK_FAILURES as failure:
            answer = {"status": 503, "error": f"{link.host}:{link.port}: {failure}"}
        if answer["status"] in (502, 503, 504):
            self.give_up(link)
        else:
            with self._lock:
                self._idle.append(link)
        return answer

    def ask(self, path: str, body: Json | None, until: float) -> Json:
        """Repeats a request that does no harm if it is repeated."""
        while is_passing((answer := self.ask_once(path, body, until))["status"]):
            if not pause(until):
                raise Unavailable(answer.get("error"))
        if answer["status"] >= 300:
            raise Refused(answer.get("error"))
        return answer

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()


def read_answer(response: http.client.HTTPResponse) -> Any:
    """A proxy's own answer may be a page of HTML."""
    text = response.read()
    is_json = response.headers.get_content_type() == "application/json"
    return json.loads(text) if is_json else {"error": f"The answer was {response.status} {response.reason}, not JSON."}
