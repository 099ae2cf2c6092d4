#!/usr/bin/env python3
"""Prints where the time of a run went, as Markdown: what the machines did, and how the drivers' calls differ.

    where.py REPORT FOLDER...

REPORT is what table.py wrote with --json, and each FOLDER is one machine's --out.
"""

import collections
import gzip
import json
import math
import re
import statistics
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

STATES = ("user", "kernel", "disk", "stolen", "idle")
LEAST_THREAD_PART = 0.05
SLOWEST_DRIVERS = 3


class Machine:
    """What one machine did in the measured time."""

    def __init__(self, folder: Path) -> None:
        self.host, _, self.role, self.id, cores = (folder / "role").read_text().split()
        stages = {line.split()[1]: float(line.split()[0]) for line in (folder / "stages.log").read_text().splitlines()}
        with gzip.open(folder / "samples.gz", "rt") as lines:
            samples = [s for s in map(json.loads, lines) if stages["measuring"] <= s["time"] <= stages["measured"]]
        first, last = samples[0], samples[-1]
        seconds = last["time"] - first["time"]
        self.states = {s: (last["processors"][s] - first["processors"][s]) / seconds / int(cores) for s in STATES}
        self.most_stolen = max(
            (b["processors"]["stolen"] - a["processors"]["stolen"]) / (b["time"] - a["time"]) / int(cores)
            for a, b in zip(samples, samples[1:])
        )
        self.written = (last["written"] - first["written"]) / seconds / 1e6
        self.threads: dict[str, list[float]] = collections.defaultdict(lambda: [0.0, 0.0, 0.0])
        for thread, used in last["threads"].items():
            name = re.sub(r"^\d+ (h\d+-|hawser-)?|[-#]\d*$", "", thread)
            for i, before in enumerate(first["threads"].get(thread, [0, 0, 0])):
                self.threads[name][i] += (used[i] - before) / seconds
        self.cores = sum(running for running, _, _ in self.threads.values())
        result = folder / "part.json"
        self.part = json.loads(result.read_text())["part"] if result.exists() else None


def print_table(titles: list[str], rows: Iterable[list[str]]) -> None:
    for cells in titles, ["---"] * len(titles), *rows:
        print(f"| {' | '.join(cells)} |")
    print()


def median_row(name: str, machines: list[Machine]) -> list[str]:
    threads = {
        thread: [statistics.median(machine.threads[thread][i] for machine in machines) for i in range(2)]
        for thread in list(machines[0].threads)
    }
    busiest = sorted((item for item in threads.items() if item[1][0] >= LEAST_THREAD_PART), key=lambda t: -t[1][0])
    return [
        name,
        *(f"{statistics.median(machine.states[state] for machine in machines):.0%}" for state in STATES),
        f"{statistics.median(machine.written for machine in machines):.0f}",
        ", ".join(f"{thread} {running:.2f} + {waiting:.2f}" for thread, (running, waiting) in busiest),
    ]


def print_machines(machines: list[Machine]) -> None:
    stores = sorted((m for m in machines if "objects" in m.threads), key=lambda machine: int(machine.id))
    rows = [median_row(f"Store {store.id}", [store]) for store in stores]
    for role in "gateway", "driver":
        if alike := [machine for machine in machines if machine.role == role]:
            rows.append(median_row(f"The median {role}", alike))
            rows.append(median_row(f"The busiest {role}", [max(alike, key=lambda machine: machine.cores)]))
    titles = ["Computing", "Kernel", "Awaiting the disk", "Withheld", "Idle", "MB/s to disk"]
    print_table(["Machine", *titles, "Threads' cores: running + awaiting a core"], rows)
    for name, roles in ("Stores", ["store"]), ("Gateways", ["gateway"]), ("Drivers", ["driver"]):
        print(f"{name} took {sum(machine.cores for machine in machines if machine.role in roles):.1f} cores.")
    print()


def print_drivers(parts: list[dict[str, Any]], machines: list[Machine]) -> None:
    names = {"confirmP50Ms": "Confirmed p50", "visibleP99Ms": "Visible p99", "ordinaryRecoveryMs": "Normal after"}
    rows = []
    for key, name in names.items():
        if values := sorted(part[key] for part in parts if key in part):
            rows.append([name, *(f"{values[math.ceil(share * len(values)) - 1]:,.0f}" for share in (0.5, 0.9, 1))])
    print_table(["Each driver's calls, in ms", "Half of the drivers", "90%", "The last"], rows)

    machine_of = {machine.part: machine for machine in machines}
    slowest = sorted(parts, key=lambda part: -float(part.get("visibleP99Ms", 0)))[:SLOWEST_DRIVERS]
    print_table(
        ["The slowest drivers", "Visible p99", "Its generator's p99", "Cores", "Withheld", "In its worst second"],
        (
            [str(part["part"]), f"{part['visibleP99Ms']:,.0f}", f"{part['generatorLateP99Ms']:.1f}"]
            + [f"{machine.cores:.1f}", f"{machine.states['stolen']:.0%}", f"{machine.most_stolen:.0%}"]
            for part in slowest
            for machine in [machine_of[part["part"]]]
        ),
    )


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    machines = [Machine(Path(folder)) for folder in sys.argv[2:]]
    print_machines(machines)
    print_drivers(json.loads(Path(sys.argv[1]).read_text())["byPart"], machines)


main()
