"""A collection holds no data, and is cheap to make. Each value that is read is a copy of the caller's own."""
from typing import Any, Sequence

from ._errors import KeyOccupied
from ._snapshot import UNKNOWN, Snapshot, Transaction, address
from ._values import Json, Key, decode, encode

Context = Snapshot | Transaction


def _place_of(item: tuple[Key, Any]) -> Any:
    """Tuples may differ in the types of their parts. The cluster has strings first, then UUIDs, and then integers."""
    if not isinstance(key := item[0], tuple):
        return key
    return [(isinstance(part, int), not isinstance(part, str), part) for part in key]


class _Collection:
    _kind: str

    def __init__(self, share: str, name: str, knows: Sequence[str | Json] = ()) -> None:
        """`knows` lists the fields that this program may remove, as in ["number", {"seal": ["by"]}]."""
        if isinstance(knows, str):
            raise TypeError("'knows' takes a list of names, and not one string.")
        self.share, self.name = share, name
        self._place = (share, name, self._kind)
        self._knows = {"knows": list(knows)} if knows else {}

    def _write(self, tx: Transaction, op: str, key: Key, result: Any, **more: Any) -> None:
        tx._write({**address(self._place, key), "op": op, **self._knows, **more})
        tx._own[self._place, key] = result

    def _store(self, tx: Transaction, op: str, key: Key, value: Any, **more: Any) -> None:
        json = encode(value)
        self._write(tx, op, key, json, value=json, **more)

    def _sorted(self, now: Snapshot) -> list[tuple[Key, Any]]:
        return sorted(((key, decode(json)) for key, (json, _) in now._scan(self._place)), key=_place_of)


class _Keyed(_Collection):
    def get(self, context: Context, key: Key) -> Any:
        """Returns the value, or None if there is none."""
        return decode(context._read(self._place, key))

    def put(self, tx: Transaction, key: Key, value: Any) -> None:
        """Is refused if it would remove a field that `knows` lacks. In a list, the key must be there."""
        self._store(tx, "put", key, value)

    def overwrite(self, tx: Transaction, key: Key, value: Any) -> None:
        self._store(tx, "overwrite", key, value)

    def delete(self, tx: Transaction, key: Key) -> None:
        """Is refused if the entry has a field that `knows` lacks, unless the commit stores it again."""
        self._write(tx, "delete", key, None)

    def discard(self, tx: Transaction, key: Key) -> None:
        self._write(tx, "discard", key, None)

    def update(
        self, tx: Transaction, key: Key, *, set: Json = {}, add: Json = {}, max: Json = {}, min: Json = {},
        only_if: Json = {}, at_least: Json = {}, at_most: Json = {},
    ) -> None:
        """Changes some fields without reading. The commit is aborted if the entry is absent, or a guard is false."""
        parts = dict(set=set, add=add, max=max, min=min, onlyIf=only_if, atLeast=at_least, atMost=at_most)
        self._write(tx, "update", key, UNKNOWN, **{name: encode(fields) for name, fields in parts.items() if fields})


class Map(_Keyed):
    _kind = "map"

    def items(self, now: Snapshot) -> dict[Key, Any]:
        """Returns all entries, ordered by key."""
        return dict(self._sorted(now))

    def move(self, tx: Transaction, key: Key, target: "Map", target_key: Key) -> bool:
        """Moves an entry as it is, and returns False if it is absent. Raises KeyOccupied if the target has one."""
        json = tx._read(self._place, key)
        if json is not None and (self._place, key) != (target._place, target_key):
            if tx._read(target._place, target_key) is not None:
                raise KeyOccupied(f"{target.share}:{target.name}/{target_key} is occupied.")
            self._write(tx, "delete", key, None)
            target._write(tx, "put", target_key, json, value=json)
        return json is not None


class List(_Keyed):
    """Values in order, each under a string. No change of the order reads it."""
    _kind = "list"

    def items(self, now: Snapshot) -> dict[Key, Any]:
        order = sorted(now._scan((self.share, self.name, "listOrder")), key=lambda item: item[1])
        return {key: self.get(now, key) for key, _ in order}

    def append(self, tx: Transaction, key: str, value: Any) -> None:
        """The commit is aborted if the list has the key."""
        self._store(tx, "append", key, value)

    def insert_before(self, tx: Transaction, anchor: str, key: str, value: Any) -> None:
        self._store(tx, "insertBefore", key, value, anchor=anchor)

    def insert_after(self, tx: Transaction, anchor: str, key: str, value: Any) -> None:
        self._store(tx, "insertAfter", key, value, anchor=anchor)

    def move_before(self, tx: Transaction, key: str, anchor: str) -> None:
        """Does nothing if either is gone."""
        tx._write({**address(self._place, key), "op": "moveBefore", "anchor": anchor})

    def move_after(self, tx: Transaction, key: str, anchor: str) -> None:
        tx._write({**address(self._place, key), "op": "moveAfter", "anchor": anchor})


class Set(_Collection):
    _kind = "set"

    def has(self, context: Context, key: Key) -> bool:
        return context._read(self._place, key) is not None

    def values(self, now: Snapshot) -> list[Key]:
        return [key for key, _ in self._sorted(now)]

    def add(self, tx: Transaction, key: Key) -> None:
        self._write(tx, "put", key, True)

    def delete(self, tx: Transaction, key: Key) -> None:
        self._write(tx, "delete", key, None)


class Counter(_Collection):
    _kind = "counter"

    def __init__(self, share: str, name: str, *, min: int | None = None, max: int | None = None) -> None:
        """A commit that would take it beyond a bound is aborted."""
        super().__init__(share, name)
        self._bounds = {name: encode(bound) for name, bound in (("min", min), ("max", max)) if bound is not None}

    def get(self, context: Context) -> int:
        return decode(context._read(self._place, "")) or 0

    def add(self, tx: Transaction, amount: int) -> None:
        self._write(tx, "add", "", UNKNOWN, value=encode(amount), bounds=self._bounds)

    def set(self, tx: Transaction, value: int) -> None:
        self._store(tx, "put", "", value, bounds=self._bounds)


class Queue(_Collection):
    _kind = "queue"

    def values(self, now: Snapshot) -> list[Any]:
        return [value for _, value in self._sorted(now)]

    def append(self, tx: Transaction, value: Any) -> None:
        self._store(tx, "append", "", value)

    def poll(self, tx: Transaction) -> Any:
        """Removes and returns the first value, or returns None."""
        return self._remove(tx, "take")

    def discard(self, tx: Transaction) -> bool:
        """Removes the first value, even if it has a field that `knows` lacks."""
        return self._remove(tx, "discard") is not None

    def _remove(self, tx: Transaction, op: str) -> Any:
        if not (head := tx._next_in(self._place)):
            return decode(tx._take_own_append(self._place))
        self._write(tx, op, "", UNKNOWN, version=head[1])
        return decode(head[0])
