import inspect
import secrets
import ssl
import threading
import time
from typing import Any, Callable, TypeVar

from ._collections import Map
from ._errors import Aborted, HawserError, OutcomeUnknown, Refused, Unavailable
from ._gateways import Gateways, is_passing, pause
from ._live import LiveCopy
from ._snapshot import Snapshot, Transaction, address
from ._values import Json, Key

T = TypeVar("T")

# This part of a deadline is kept for finding out what became of the last commit.
_MARGIN = 0.2


class Hawser:
    """A connection with a live copy of the shares that match a pattern. Any thread may use it."""

    def __init__(
        self, addresses: str, watch: str, *, token: str | Callable[[], str] | None = None,
        tls: ssl.SSLContext | None = None, deadline: float = 10,
    ) -> None:
        """Returns once the copy has arrived. A token is sent only over TLS, by default with the system's trust."""
        self._gateways = Gateways(addresses, token, tls or (ssl.create_default_context() if token else None))
        self._deadline = deadline
        self._live = LiveCopy(self._gateways, watch)
        self._closed = threading.Event()
        try:
            self._live.await_first(deadline)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> "Hawser":
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def close(self) -> None:
        self._closed.set()
        self._live.close()
        self._gateways.close()

    def create(self, share: str) -> None:
        """Creates a share, unless it exists."""
        self._gateways.ask("shares", {"share": share}, self._until())

    def snapshot(self) -> Snapshot:
        """Returns the latest snapshot, which stays as it is while the cluster is out of reach."""
        return self.wait_for(lambda now: True)

    def wait_for(self, condition: Callable[[Snapshot], object], timeout: float = float("inf")) -> Snapshot:
        """Returns a snapshot for which the condition is true, or raises TimeoutError."""
        if found := self._live.wait(condition, time.monotonic() + timeout):
            return found
        raise TimeoutError(f"The condition was not met within {timeout} s.")

    def transact(self, body: Callable[[Transaction], T], *, label: str = "", deadline: float | None = None) -> T:
        """Runs the body until it commits, and returns its result. The body may run again, so keep side effects out.

        What the body raises is passed on only once the cluster has confirmed what it has read.
        """
        seconds = self._deadline if deadline is None else deadline
        until = self._until(seconds)
        while True:
            tx = Transaction(self.snapshot())
            failure: Exception | None = None
            try:
                result = body(tx)
            except Exception as raised:
                failure = raised
            tx._is_over = True
            if not failure and (inspect.isawaitable(result) or inspect.isgenerator(result)):
                raise TypeError("A body must be done when it returns, so it cannot be async or a generator.")
            request = tx._request(with_writes=not failure)
            answer = self._commit({**request, "label": label}, until, until - _MARGIN * seconds)
            if answer["outcome"] == "committed":
                if failure:
                    raise failure
                if any(tx._snapshot._matches(write["share"]) for write in request["writes"]):
                    self._await_time(answer["time"], until)
                return result
            if "staleAt" in answer:
                self._live.wait(lambda now: now.time >= answer["staleAt"] or _differs(tx, now), until)
            elif answer["outcome"] == "aborted" and answer.get("reason") != "CONFLICT":
                raise Aborted(answer["reason"], answer.get("share", ""), answer.get("key", ""))
            if time.monotonic() >= until - _MARGIN * seconds:
                if answer["outcome"] == "aborted":
                    raise Aborted("CONFLICT", answer.get("share", ""), answer.get("key", ""))
                raise Unavailable(answer.get("error", "The commit did not get through by its deadline."))

    def resolve(self, id: str) -> bool:
        """Tells whether a transaction has committed. One that has not never will. Raises OutcomeUnknown until then."""
        return bool(self._resolve(id, self._until())["outcome"] == "committed")

    def lease(self, map: Map, key: Key, ttl: float = 10) -> "Lease":
        """Makes a lease on one entry, which the cluster deletes if this process is not heard for `ttl` seconds."""
        return Lease(self, map, key, ttl)

    def _until(self, seconds: float | None = None) -> float:
        return time.monotonic() + (self._deadline if seconds is None else seconds)

    def _await_time(self, cluster_time: int, until: float) -> None:
        """The commit stands, even if the copy is cut off."""
        try:
            self._live.wait(lambda now: now.time >= cluster_time, until)
        except Exception:
            return

    def _commit(self, request: Json, until: float, last_send: float) -> Json:
        """Returns an answer whose outcome is committed, aborted or nothingWritten."""
        if not request["if"] and not request["writes"]:
            return {"outcome": "committed"}
        id = self._gateways.ask("id", None, last_send)["id"]
        is_resent = False
        while "outcome" not in (answer := self._gateways.ask_once("commit", {"id": id, **request}, last_send)):
            if not is_passing(answer["status"]) or not pause(last_send):
                break
            is_resent = True
        outcome = answer.get("outcome")
        if outcome in ("committed", "aborted"):
            return answer
        if outcome == "refused" or not (outcome or is_resent or is_passing(answer["status"]) or "id" in answer):
            raise Refused(answer.get("error"))
        fate = self._resolve(id, until) if request["writes"] else {"outcome": "nothingWritten"}
        if fate["outcome"] == "committed":
            return fate
        if answer["status"] == 409:
            return {**answer, "outcome": "aborted"}
        if not is_passing(answer["status"]):
            raise Refused(answer.get("error"))
        return {**answer, **fate}

    def _resolve(self, id: str, until: float) -> Json:
        while True:
            answer = self._gateways.ask_once("resolve", {"id": id}, until)
            if answer.get("outcome") in ("committed", "nothingWritten"):
                return answer
            if answer.get("outcome") == "expired" or not pause(until):
                raise OutcomeUnknown(id)


def _differs(tx: Transaction, now: Snapshot) -> bool:
    return any(now._version(place, key) != version for (place, key), version in tx._versions.items())


class Lease:
    """A claim on one key of a map. A thread keeps it alive until it or its connection is closed."""

    def __init__(self, hawser: Hawser, map: Map, key: Key, ttl: float) -> None:
        if not 2 <= ttl <= 86_400:
            raise ValueError(f"A lease's time to live is from 2 seconds to a day, not {ttl}.")
        self._hawser, self._map, self._key, self._ttl = hawser, map, key, ttl
        self._token = secrets.token_hex(8)
        self._word = {**address(map._place, key), "lease": self._token}
        self._closed = threading.Event()
        threading.Thread(target=self._keep, name="hawser-lease", daemon=True).start()

    def __enter__(self) -> "Lease":
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def try_acquire(self, value: Any) -> bool:
        """Puts the value, unless the key has an entry that is not this lease's, and tells whether it has."""
        if self._closed.is_set():
            raise HawserError("The lease has been closed.")
        terms = {"lease": self._token, "ttlMillis": round(1000 * self._ttl)}
        try:
            self._hawser.transact(lambda tx: self._map._store(tx, "acquire", self._key, value, **terms))
            return True
        except Aborted as aborted:
            if aborted.reason != "GUARD_FAILED":
                raise
            return False

    def require(self, tx: Transaction) -> None:
        """Has the transaction aborted unless the lease is held. Whatever only the holder may do needs this."""
        tx._conditions.append(self._word)

    def close(self) -> None:
        """Gives the lease up. If no gateway hears that, it ends after its time to live."""
        self._closed.set()
        self._tell(end=True)

    def _keep(self) -> None:
        while not self._closed.wait(self._ttl / 8) and not self._hawser._closed.is_set():
            self._tell(end=False)

    def _tell(self, end: bool) -> None:
        self._hawser._gateways.ask_once("lease", {**self._word, "end": end}, self._hawser._until(self._ttl / 4))
