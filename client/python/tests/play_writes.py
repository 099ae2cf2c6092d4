"""Plays the cases of write-table.test.ts, which it reads as JSON, and prints how each has ended."""
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

from hawser import Aborted, Counter, Hawser, KeyOccupied, List, Map, Queue, Refused, Set, Transaction

given = json.load(sys.stdin)
share, knows, box = given["share"], given["knows"], given["value"]


def make(tx: Transaction, name: str, action: str, key: str) -> None:
    boxes, jobs, stops = Map(share, name, knows), Queue(share, name, knows), List(share, name, knows)
    actions: dict[str, Callable[[], Any]] = {
        "put": lambda: boxes.put(tx, key, box),
        "putNew": lambda: boxes.put(tx, key, box),
        "overwrite": lambda: boxes.overwrite(tx, key, box),
        "delete": lambda: boxes.delete(tx, key),
        "discard": lambda: boxes.discard(tx, key),
        "copy": lambda: boxes.put(tx, "copy", found) if (found := boxes.get(tx, key)) else None,
        "setLid": lambda: boxes.update(tx, key, set={"lid": box["lid"]}),
        "addKg": lambda: boxes.update(tx, key, add={"kg": 1}),
        "move": lambda: boxes.move(tx, key, boxes, "absent"),
        "enqueue": lambda: jobs.append(tx, box),
        "poll": lambda: jobs.poll(tx),
        "discardJob": lambda: jobs.discard(tx),
        "appendToList": lambda: stops.append(tx, key, box),
        "replaceInList": lambda: stops.put(tx, key, box),
        "removeFromList": lambda: stops.delete(tx, key),
        "discardFromList": lambda: stops.discard(tx, key),
        "addToSet": lambda: Set(share, name).add(tx, key),
        "deleteFromSet": lambda: Set(share, name).delete(tx, key),
        "addToCounter": lambda: Counter(share, name).add(tx, 2),
        "setCounter": lambda: Counter(share, name).set(tx, 0),
    }
    actions[action]()


def play(case: dict[str, Any]) -> str:
    def body(tx: Transaction) -> None:
        for action, key in case["writes"]:
            make(tx, case["collection"], action, key)

    try:
        hawser.transact(body)
        return "committed"
    except (Aborted, KeyOccupied):
        return "aborted"
    except Refused as refusal:
        return "refused" if "would drop" in str(refusal) else str(refusal)
    except Exception as failure:
        return "impossible" if "Read it first" in str(failure) else repr(failure)


with Hawser(given["addresses"], watch=share, deadline=60) as hawser, ThreadPoolExecutor(4) as threads:
    print(json.dumps(list(threads.map(play, given["cases"]))))
