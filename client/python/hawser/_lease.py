import contextlib
import secrets
import threading
import time
from typing import TYPE_CHECKING, Any

from ._collections import Map
from ._errors import Aborted, CommittedNotInView, HawserError, OutcomeUnknown
from ._snapshot import Transaction, address
from ._values import Key

if TYPE_CHECKING:
    from ._client import Hawser


class Lease:
    """A claim on one key of a map. A thread keeps it alive until it or its connection is closed."""

    def __init__(self, hawser: "Hawser", map: Map, key: Key, ttl: float) -> None:
        if not 2 <= ttl <= 86_400:
            raise ValueError(f"A lease's time to live is from 2 seconds to a day, not {ttl}.")
        self._hawser, self._map, self._key, self._ttl = hawser, map, key, ttl
        self._token = secrets.token_hex(8)
        self._word = {**address(map._place, key), "lease": self._token}
        self._closed = threading.Event()
        # An end must follow all acquires, including those that may still commit.
        self._acquiring = threading.RLock()
        self._unknown_acquires: list[str] = []
        self._may_be_held = False
        hawser._leases.add(self)
        threading.Thread(target=self._keep, name="hawser-lease", daemon=True).start()

    def __enter__(self) -> "Lease":
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def try_acquire(self, value: Any) -> bool:
        """Puts the value, unless the key has an entry that is not this lease's, and tells whether it has."""
        self._hawser._gateways.require_own_process()
        terms = {"lease": self._token, "ttlMillis": round(1000 * self._ttl)}
        with self._acquiring:
            if self._closed.is_set():
                raise HawserError("The lease has been closed.")
            self._may_be_held = True
            try:
                self._hawser.transact(lambda tx: self._map._store(tx, "acquire", self._key, value, **terms))
                return True
            except CommittedNotInView:
                return True
            except OutcomeUnknown as unknown:
                self._unknown_acquires.append(unknown.id)
                raise
            except Aborted as aborted:
                if aborted.reason != "GUARD_FAILED":
                    raise
                return False

    def require(self, tx: Transaction) -> None:
        """Has the transaction aborted unless the lease is held. Whatever only the holder may do needs this."""
        tx._conditions.append(self._word)

    def close(self) -> None:
        """Gives the lease up. Raises Unavailable if no gateway confirms that. It then ends after its time to live."""
        if self._hawser._gateways.is_forked():
            return
        self._closed.set()
        with self._acquiring:
            until = self._hawser._until()
            for id in self._unknown_acquires:
                with contextlib.suppress(OutcomeUnknown):
                    self._hawser._resolve(id, until)
            if self._may_be_held and self in self._hawser._leases:
                self._tell(until, end=True)
            self._unknown_acquires.clear()
            self._hawser._leases.discard(self)

    def _keep(self) -> None:
        while not self._closed.wait(self._ttl / 8):
            with contextlib.suppress(HawserError):
                self._tell(time.monotonic() + self._ttl / 4, end=False)

    def _tell(self, until: float, end: bool) -> None:
        """A share that is missing has no leases."""
        answer = self._hawser._gateways.ask("lease", {**self._word, "end": end}, until, lambda got: "held" in got.body)
        if "held" not in answer.body and not (answer.is_refusal and answer.status == 404):
            raise answer.error()
