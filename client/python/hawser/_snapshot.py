import heapq
import math
import re
import time
from itertools import islice
from typing import Any, Iterable, Iterator, NamedTuple

from ._errors import HawserError
from ._values import Json, Key, decode_key, encode

# A share, a collection's name and its kind.
Place = tuple[str, str, str]
# A value as typed JSON, and its version.
Stored = tuple[Any, str]

# A later snapshot copies only the buckets that have changed.
_BUCKETS = 1024

# Stands for a value that the gateway has yet to compute.
UNKNOWN = object()


class Moment(NamedTuple):
    """A reading of both clocks, as the steady one stops while the machine sleeps, and the other may be set back."""
    steady: float
    wall: float

    @staticmethod
    def now() -> "Moment":
        return Moment(time.monotonic(), time.time())

    def plus(self, seconds: float) -> "Moment":
        return Moment(self.steady + seconds, self.wall + seconds)

    def age(self) -> float:
        return max(time.monotonic() - self.steady, time.time() - self.wall)


class Snapshot:
    """The watched shares at one time. It never changes, and never holds a part of a commit."""

    def __init__(self, pattern: str, time: int = 0) -> None:
        self.time = time
        self._pattern = pattern
        self._matches = re.compile(".*".join(map(re.escape, pattern.split("*")))).fullmatch
        self._collections: dict[Place, dict[int, dict[Key, Stored]]] = {}
        self._arrived = 0.0
        self._fresh = Moment(-math.inf, -math.inf)

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Each process hashes strings in its own way, so an unpickled snapshot sorts its entries into buckets anew."""
        vars(self).update(state, _collections={})
        for place, buckets in state["_collections"].items():
            items = [item for bucket in buckets.values() for item in bucket.items()]
            own = self._collections[place] = {}
            for key, stored in sorted(items) if place[2] == "queue" else items:
                own.setdefault(hash(key) % _BUCKETS, {})[key] = stored

    @property
    def age(self) -> float:
        """It has every commit that was confirmed more than so many seconds ago."""
        return self._fresh.age()

    @property
    def silence(self) -> float:
        """The seconds since it arrived. While the connection is well, a snapshot follows each second."""
        return time.monotonic() - self._arrived

    @property
    def shares(self) -> list[str]:
        """The names of the shares that have entries."""
        return sorted({share for share, _, _ in self._collections})

    def _after(self, entries: Iterable[Json], cluster_time: int) -> "Snapshot":
        later = Snapshot(self._pattern, cluster_time)
        later._arrived, later._fresh = time.monotonic(), self._fresh
        collections = later._collections = dict(self._collections)
        copied: set[Place | tuple[Place, int]] = set()
        queued: set[tuple[Place, int]] = set()
        for entry in entries:
            if entry["kind"] == "share":
                for gone in [place for place in collections if place[0] == entry["share"]]:
                    del collections[gone]
            elif "collection" in entry:
                place, key = (entry["share"], entry["collection"], entry["kind"]), decode_key(entry.get("key", ""))
                if place not in copied or place not in collections:
                    collections[place] = dict(collections.get(place, {}))
                buckets, number = collections[place], hash(key) % _BUCKETS
                if (place, number) not in copied or number not in buckets:
                    buckets[number] = dict(buckets.get(number, {}))
                copied.update((place, (place, number)))
                if entry["version"] is not None:
                    buckets[number][key] = (entry.get("value", True), entry["version"])
                    if place[2] == "queue":
                        queued.add((place, number))
                    continue
                buckets[number].pop(key, None)
                if not buckets[number]:
                    del buckets[number]
                if not buckets:
                    del collections[place]
        for place, number in queued:
            if number in collections.get(place, ()):
                collections[place][number] = dict(sorted(collections[place][number].items()))
        return later

    def _buckets(self, place: Place) -> dict[int, dict[Key, Stored]]:
        if not self._matches(place[0]):
            raise HawserError(f"Share '{place[0]}' is not watched, as it does not match '{self._pattern}'.")
        return self._collections.get(place, {})

    def _find(self, place: Place, key: Key) -> Stored | None:
        buckets = self._buckets(place)
        held = next(iter(next(iter(buckets.values())))) if buckets else key
        if not isinstance(key, type(held)):
            raise TypeError(f"{place[0]}:{place[1]} has keys such as {held!r}, and so none such as {key!r}.")
        return buckets.get(hash(key) % _BUCKETS, {}).get(key)

    def _version(self, place: Place, key: Key) -> str | None:
        return (self._find(place, key) or (None, None))[1]

    def _read(self, place: Place, key: Key) -> Any:
        return (self._find(place, key) or (None, None))[0]

    def _first(self, place: Place, count: int) -> list[Stored]:
        """Each bucket of a queue is kept in order."""
        heads = (item for bucket in self._buckets(place).values() for item in islice(bucket.items(), count))
        return [stored for _, stored in heapq.nsmallest(count, heads)]

    def _scan(self, place: Place) -> Iterator[tuple[Key, Stored]]:
        return (item for bucket in self._buckets(place).values() for item in bucket.items())


class Transaction:
    """One run of a body. Its reads see its own writes, and the commit is checked against them."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        self._versions: dict[tuple[Place, Key], str | None] = {}
        self._own: dict[tuple[Place, Key], Any] = {}
        # The versions with which each polled queue begins. None stands for its end.
        self._heads: dict[Place, list[str | None]] = {}
        self._conditions: list[Json] = []
        self._writes: list[Json] = []
        self._is_over = False

    def _read(self, place: Place, key: Key) -> Any:
        if (place, key) not in self._own:
            self._versions[place, key] = self._snapshot._version(place, key)
            return self._snapshot._read(place, key)
        if self._own[place, key] is UNKNOWN:
            raise HawserError(f"{place[0]}:{place[1]}/{key} cannot be read after the run's own update. Read it first.")
        return self._own[place, key]

    def _scan(self, place: Place) -> Iterator[tuple[Key, Stored]]:
        raise HawserError("A body cannot scan, as its commit would not be checked against that. Scan a snapshot first.")

    def _require_running(self) -> None:
        if self._is_over:
            raise HawserError("Use a transaction only inside its body.")

    def _write(self, write: Json) -> None:
        self._require_running()
        self._writes.append(write)

    def _next_in(self, queue: Place) -> Stored | None:
        """Reads the snapshot's first value that the run has not taken."""
        self._require_running()
        heads = self._heads.setdefault(queue, [])
        if None in heads:
            return None
        found = next(iter(self._snapshot._first(queue, len(heads) + 1)[len(heads):]), None)
        heads.append(found[1] if found else None)
        return found

    def _take_own_append(self, queue: Place) -> Any:
        """Returns the first value that the run has appended, which is then never written, or None."""
        append = {**address(queue, ""), "op": "append"}
        for index, write in enumerate(self._writes):
            if append.items() <= write.items():
                return self._writes.pop(index)["value"]
        return None

    def _request(self, with_writes: bool) -> Json:
        reads: list[Json] = [{**address(*entry), "version": version} for entry, version in self._versions.items()]
        # A take checks its own version.
        reads += [
            {**address(queue, ""), "versions": heads}
            for queue, heads in self._heads.items() if None in heads or not with_writes
        ]
        return {"if": reads + self._conditions, "writes": self._writes} if with_writes else {"if": reads, "writes": []}


def address(place: Place, key: Key) -> Json:
    share, collection, kind = place
    keyed = {} if kind in ("counter", "queue") else {"key": encode(key)}
    return {"share": share, "collection": collection, **keyed, **({} if kind == "map" else {"kind": kind})}
