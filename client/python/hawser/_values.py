"""Turns typed JSON into Python's values and back. What Python could not hold exactly keeps its JSON form."""
import base64
import math
import re
from datetime import datetime, timezone
from decimal import Decimal
from typing import Any, Callable
from uuid import UUID

Json = dict[str, Any]
Key = str | int | UUID | tuple[str | int | UUID, ...]


def _instant(text: str) -> Any:
    fits = re.fullmatch(r"(?!0000)\d{4}-[^.]*(\.\d{3}|\.\d{6})?Z", text)
    return datetime.fromisoformat(text[:-1]).replace(tzinfo=timezone.utc) if fits else {"$instant": text}


_READERS: dict[str, Callable[[str], Any]] = {
    "$integer": int, "$float": float, "$decimal": Decimal, "$uuid": UUID, "$bytes": base64.b64decode,
    "$instant": _instant,
}


def decode(json: Any) -> Any:
    if isinstance(json, list):
        return [decode(part) for part in json]
    if not isinstance(json, dict):
        return json
    if len(json) == 1:
        (name, inside), = json.items()
        if name in _READERS:
            return _READERS[name](inside)
        if name == "$record":
            return {name: {field: decode(part) for field, part in inside.items()}}
    return {name: decode(part) for name, part in json.items()}


def encode(value: Any) -> Any:
    if value is None or isinstance(value, (str, bool)):
        return value
    if isinstance(value, int):
        return value if abs(value) < 2**53 else {"$integer": str(value)}
    if isinstance(value, float):
        if math.isfinite(value) and not value.is_integer():
            return value
        return {"$float": repr(float(value)).replace("inf", "Infinity").replace("nan", "NaN")}
    if isinstance(value, dict):
        if not all(isinstance(name, str) for name in value):
            raise TypeError("A dict is stored as a record, so its keys must be strings.")
        return {name: encode(part) for name, part in value.items()}
    if isinstance(value, (list, tuple)):
        return [encode(part) for part in value]
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"{value} has no time zone, and so names no instant.")
        return {"$instant": value.astimezone(timezone.utc).replace(tzinfo=None).isoformat() + "Z"}
    if isinstance(value, bytes):
        return {"$bytes": base64.b64encode(value).decode()}
    if isinstance(value, (Decimal, UUID)):
        return {"$uuid" if isinstance(value, UUID) else "$decimal": str(value)}
    raise TypeError(f"A {type(value).__name__} cannot be stored. Convert it, as by int(), float() or asdict().")


def decode_key(json: Any) -> Key:
    key = decode(json)
    return tuple(key) if isinstance(key, list) else key
