#!/usr/bin/env python3
"""Runs one workload on each version in turn, and prints the main figures of each report as a line of JSON.

Usage: release.py STEP VERSION=FOLDER... Steps 0 to 17 make three rounds of all workloads, and each round begins with another version.
The versions are 0.1.0, 0.3.0, 0.3.0+clients (which has the option --clients added) and 0.4.0.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

PEAK = "peak --scale 0.25 --gateways 3 --warmup 15s --duration 12s"
ALL = ["0.1.0", "0.3.0", "0.4.0"]
DELAY = "verify/bench/scripts/delayed.sh"
STEPS = [
    [(version, "moves --warmup 12s --duration 8s", None) for version in ALL],
    [(version, PEAK, None) for version in ALL],
    [(version, "storm --warmup 8s --duration 6s", None) for version in ALL],
    [(version, "moves --clients 4 --warmup 15s --duration 8s", None) for version in ("0.3.0+clients", "0.4.0")],
    [(version, "moves --writers 1 --warmup 10s --duration 5s", None) for version in ALL[1:]]
    + [("0.4.0", "storm --computed --warmup 8s --duration 6s", None)],
    [("0.4.0", PEAK, "1.5")],
]
KEYS = """seed commitsPerSecond unfinished violations attemptsPerCommit jain maxWaitMs handoffMs durableP50Ms confirmP50Ms confirmP99Ms
worstVisibleP99Ms serverCores driverCores""".split()


def short(value: object) -> object:
    return round(value, 2) if isinstance(value, float) else value


def stolen_seconds() -> int:
    return int(Path("/proc/stat").read_text().split()[8]) // 100


folders = {version: Path(folder).resolve() for version, folder in (word.split("=") for word in sys.argv[2:])}
turn, step = divmod(int(sys.argv[1]), len(STEPS))
first = turn % len(STEPS[step])
for version, arguments, delay in STEPS[step][first:] + STEPS[step][:first]:
    with tempfile.TemporaryDirectory() as scratch:
        file = Path(scratch, "report.json")
        command = ["timeout", "150", str(folders[version] / "hawser"), "bench", *arguments.split(), "--json", str(file)]
        stolen = stolen_seconds()
        run = subprocess.run(([str(folders["0.4.0"] / DELAY), delay] if delay else []) + command, capture_output=True, text=True)
        line: dict[str, object] = {"version": version, "exit": run.returncode, "stolenSeconds": stolen_seconds() - stolen}
        if file.exists():
            report = json.loads(file.read_text())
            line |= {key: short(report[key]) for key in KEYS if key in report}
            if arguments == PEAK:
                line["visibleP99Ms"] = {name: short(kind.get("visibleP99Ms")) for name, kind in report["classes"].items()}
        else:
            line["output"] = (run.stdout + run.stderr)[-300:]
        print(json.dumps(line, separators=(",", ":")), flush=True)
