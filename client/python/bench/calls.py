"""Times the package's calls, and so those of HTTP, at several sizes: python3 -m bench.calls ADDRESSES [SIZE...]"""
import secrets
import statistics
import sys
import time
from typing import Callable

from hawser import Counter, Hawser, List, Map, Queue, Transaction

ROWS_PER_COMMIT = 5000


def measure(name: str, repeats: int, call: Callable[[int], object]) -> None:
    seconds = []
    for turn in range(repeats):
        start = time.perf_counter()
        call(turn)
        seconds.append(time.perf_counter() - start)
    print(f"{name:30}{1000 * statistics.median(seconds):10.2f} ms", flush=True)


def time_calls(hawser: Hawser, share: str, size: int) -> None:
    def commit(name: str, repeats: int, step: Callable[[Transaction, int], object], count: int = 1) -> None:
        def call(turn: int) -> None:
            hawser.transact(lambda tx: [step(tx, i) for i in range(turn * count, (turn + 1) * count)])
        measure(name, repeats, call)

    def box(i: int) -> dict[str, object]:
        return {"number": f"MSKU{i}", "weightKg": i % 30_000}

    boxes, jobs, gate = Map(share, "boxes"), List(share, "jobs"), Queue(share, "gate", knows=list(box(0)))
    rows = min(size, ROWS_PER_COMMIT)
    commit(f"put {rows}", size // rows, lambda tx, i: boxes.put(tx, f"S{i}", box(i)), rows)
    measure("watch all", 1, lambda turn: Hawser(sys.argv[1], share).close())
    measure("get", 1000, lambda turn: boxes.get(hawser.snapshot(), f"S{turn}"))
    commit("read and put", 100, lambda tx, i: boxes.put(tx, f"S{i}", {**boxes.get(tx, f"S{i}"), "weightKg": -i - 1}))
    commit("update", 100, lambda tx, i: boxes.update(tx, f"S{i}", add={"weightKg": 1}))
    commit("add to a bounded counter", 100, lambda tx, i: Counter(share, "moves", min=0).add(tx, 1))
    commit(f"move {min(size, 2000)}", 1, lambda tx, i: boxes.move(tx, f"S{i}", boxes, f"M{i}"), min(size, 2000))
    commit(f"append {rows} to a list", size // rows, lambda tx, i: jobs.append(tx, f"J{i}", i), rows)
    commit("move in a list", 100, lambda tx, i: jobs.move_before(tx, f"J{i + 2}", "J0"))
    commit(f"append {rows} to a queue", size // rows, lambda tx, i: gate.append(tx, box(i)), rows)
    commit("poll", 10, lambda tx, i: gate.poll(tx))


for wanted in map(int, sys.argv[2:] or ["1000", "500000"]):
    name = "bench-python/" + secrets.token_hex(4)
    print(f"{wanted} objects, which stay in {name}")
    with Hawser(sys.argv[1], name, deadline=120) as connection:
        connection.create(name)
        time_calls(connection, name, wanted)
