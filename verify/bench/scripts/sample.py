#!/usr/bin/env python3
"""Prints what this machine, and the JVMs below one process, have used so far, as a line of JSON each second.

    sample.py PID

machine.sh runs it, and where.py reads its output. All times are in seconds.
"""

import contextlib
import json
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
LEAST_THREAD_SECONDS = 0.05


def descendants(pid: int) -> Iterator[int]:
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child in map(int, (task / "children").read_text().split()):
                yield child
                yield from descendants(child)


def threads(root: int) -> Iterator[tuple[str, list[float]]]:
    """Yields each thread's time on a core, its time waiting for a core, and the part of the first in the kernel."""
    for pid in descendants(root):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text() != "java\n":
                continue
            for task in Path(f"/proc/{pid}/task").iterdir():
                running, waiting = (int(nanos) / 1e9 for nanos in (task / "schedstat").read_text().split()[:2])
                if running >= LEAST_THREAD_SECONDS:
                    name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
                    kernel = int(fields.split()[12]) / TICKS_PER_SECOND
                    yield f"{task.name} {name}", [round(seconds, 3) for seconds in (running, waiting, kernel)]


def processors() -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, idle, disk, irq, softirq, stolen = (count / TICKS_PER_SECOND for count in ticks)
    return {"user": user + nice, "kernel": system + irq + softirq, "disk": disk, "stolen": stolen, "idle": idle}


def written_bytes() -> int:
    disks = (disk for disk in Path("/sys/block").iterdir() if (disk / "device").exists())
    return sum(int((disk / "stat").read_text().split()[6]) for disk in disks) * SECTOR_BYTES


while True:
    used = {"time": time.time(), "processors": processors(), "written": written_bytes()}
    print(json.dumps(used | {"threads": dict(threads(int(sys.argv[1])))}, separators=(",", ":")), flush=True)
    time.sleep(1 - time.time() % 1)
