#!/usr/bin/env python3
"""fsyncs.py FOLDER SECONDS: times a log's fsyncs while the writers beside it change every second."""

import os
import sys
import time
from multiprocessing import Process

FOLDER, SECONDS = sys.argv[1], int(sys.argv[2])
MB = 1 << 20
# The history's MB/s and bytes between syncs, and the same for a checkpoint.
WAYS = {
    "alone": ((0, 0), (0, 0)),
    "history 34": ((34, MB), (0, 0)),
    "history 21": ((21, MB), (0, 0)),
    "history 21, by 256 KB": ((21, MB // 4), (0, 0)),
    "history 34, checkpoint 128": ((34, MB), (128, 2 * MB)),
    "history 21, checkpoint 128, both by 256 KB": ((21, MB // 4), (128, MB // 4)),
    "history 21, checkpoint 128, both by 512 KB": ((21, MB // 2), (128, MB // 2)),
    "history 21, checkpoint 64": ((21, MB), (64, 2 * MB)),
    "history 21, checkpoint 64, both by 256 KB": ((21, MB // 4), (64, MB // 4)),
}
END = time.time() + SECONDS
PIECE = os.urandom(64 << 10)


def way() -> str:
    return list(WAYS)[int(time.time()) % len(WAYS)]


def beside(which: int) -> None:
    with open(f"{FOLDER}/beside{which}", "wb", buffering=0) as file:
        while time.time() < END:
            rate, step = WAYS[way()][which]
            due = time.time() + (step / MB / rate if rate else 0.005)
            for _ in range(step // len(PIECE)):
                file.write(PIECE)
            os.fdatasync(file.fileno())
            time.sleep(max(0, due - time.time()))
    os.remove(file.name)


log = os.open(f"{FOLDER}/log", os.O_RDWR | os.O_CREAT)
for _ in range(1024):
    os.write(log, PIECE)
os.fsync(log)
for number in 0, 1:
    Process(target=beside, args=(number,)).start()
times: dict[str, list[float]] = {name: [] for name in WAYS}
offset = 0
while time.time() < END:
    name, start = way(), time.time()
    os.pwrite(log, PIECE[:30_000], offset)
    os.fdatasync(log)
    times[name].append(1000 * (time.time() - start))
    offset = (offset + 30_000) % (63 * MB)
    time.sleep(max(0, start + 0.002 - time.time()))
for name, each in times.items():
    each.sort()
    print(f"{name:44}", *(f"p{p} {each[int(len(each) * p / 100)]:.2f}" for p in (50, 90, 99, 99.9)))
