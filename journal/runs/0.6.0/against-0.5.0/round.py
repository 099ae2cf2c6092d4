#!/usr/bin/env python3
"""Runs the named benchmarks with the hawser of the current folder, and prints a line for each. Usage: round.py NAME...

Where a benchmark runs flat out, the busiest threads of the measured time follow, in percent of a core. For moves, so do
the servers' sums by kind of thread. Nothing else may run on the machine.
"""
from __future__ import annotations

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

DELAYED = "verify/bench/scripts/delayed.sh 1.5 "
QUARTER = "./hawser bench peak --scale 0.25 --gateways 3"
RUNS = {  # The command, and its seconds of warm-up and duration.
    "moves": ("./hawser bench moves", 12, 8),
    "four": ("./hawser bench moves --clients 4", 12, 6),
    "lone": ("./hawser bench moves --writers 1", 8, 4),
    "storm": ("./hawser bench storm", 8, 6),
    "computed": ("./hawser bench storm --computed", 8, 5),
    "schedule": ("./hawser bench schedule", 8, 5),
    "peak": (QUARTER, 15, 12),
    "delayed": (DELAYED + QUARTER + " --jvms 2", 15, 12),
    "overload": (QUARTER + " --fault overload", 10, 60),
    "gate": (DELAYED + "./hawser bench peak --scale 0.1 --rate 2.5 --gateways 6 --jvms 3 --fault freeze-server", 10, 30),
}
WITH_THREADS = ("moves", "four", "computed")
KEYS = {"commitsPerSecond": "rate", "serverCores": "servers", "driverCores": "drivers", "durableP50Ms": "p50",
        "worstVisibleP99Ms": "p99", "handoffMs": "handoff", "unfinished": "failed", "violations": "violations",
        "capacityPerSecond": "capacity", "goodput": "goodput", "recoveryMs": "normal", "longestStallMs": "stall"}


def ticks() -> Counter[tuple[str, str]]:
    """Returns the processor time of each thread of a server (s1, s2 and so on) or a driver (d)."""
    taken: Counter[tuple[str, str]] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command = (process / "cmdline").read_text()
            server = re.search(r"hawser\.server=\S*?server-(\d+)", command)
            for task in process.glob("task/*/stat") if server or "DriverMain" in command else ():
                name, fields = task.read_text().split("(", 1)[1].rsplit(")", 1)
                owner = f"s{server[1]}" if server else "d"
                taken[f"{owner}:{name.removeprefix('hawser-')}", task.parent.name] = sum(map(int, fields.split()[11:13]))
    return taken


def watch(seconds: int, by_kind: bool) -> str:
    before, start = ticks(), time.monotonic()
    time.sleep(seconds)
    taken, seconds_taken = ticks() - before, time.monotonic() - start
    kinds: Counter[str] = Counter()
    for (thread, _), count in taken.items():
        if by_kind and thread.startswith("s"):
            kinds[re.sub(r"^s\d+:(h\d+-)?|[-# ]*\d+$", "", thread)] += count
    rows = [(re.sub(r":h\d+-", ":", key[0]), count) for key, count in taken.most_common(5)] + kinds.most_common(12)
    return " ".join(f"{thread}={count / seconds_taken:.0f}" for thread, count in rows)


def run(name: str, report: Path) -> None:
    command, warmup, duration = RUNS[name]
    threads = ""
    words = f"timeout -k 5 {warmup + duration + 120} {command} --warmup {warmup}s --duration {duration}s --json {report}"
    with subprocess.Popen(words.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        line = ""
        for line in bench.stdout or ():
            if name in WITH_THREADS and re.match(rf" *{warmup // 5 * 5} s ", line):
                time.sleep(warmup % 5)
                threads = watch(duration - 1, by_kind=name == "moves")
    if not report.exists():
        print(name, "FAILED", line[:150].strip())
        return
    figures = json.loads(report.read_text())
    print(name, *(f"{short}={figures[key]:.5g}" for key, short in KEYS.items() if key in figures), end="")
    ordinary = figures.get("traffic", {}).get("ordinary", {}).get("recoveryMs")
    print(f" ordinary={ordinary:.5g}" if ordinary is not None else "", *(["\n", threads] if threads else []), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        for argument in sys.argv[1:]:
            run(argument, Path(folder) / f"{argument}.json")
