#!/usr/bin/env python3
"""Merges a run that machine.sh made, and prints its figures and those of each server.

    table.py [--hawser FILE] [--json FILE] FOLDER...

Each FOLDER is one machine's --out. The launcher should be of the build that ran.
"""

import argparse
import collections
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Name = tuple[str, ...]
Counters = Iterable[tuple[Name, float]]


class Machine:
    """What one machine used between the start and the end of the measured time."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.host, self.address, self.role, self.id, self.cores = self.read("role").split()
        (start, before), (end, after) = map(self.processor_times, ("measuring", "measured"))
        self.seconds = end - start
        user, nice, system, _, _, irq, softirq, steal = (
            (b - a) / TICKS_PER_SECOND / self.seconds for a, b in zip(before, after)
        )
        self.busy, self.stolen = user + nice + system + irq + softirq, steal

    def read(self, name: str) -> str:
        file = self.folder / name
        return file.read_text() if file.exists() else ""

    def processor_times(self, moment: str) -> tuple[float, list[int]]:
        uptime, total = self.read(f"{moment}.machine").splitlines()[:2]
        return float(uptime.split()[0]), [int(ticks) for ticks in total.split()[1:9]]

    def rates(self, suffix: str, parse: Callable[[str], Counters]) -> dict[Name, float]:
        """Returns how fast each counter grew. One that began meanwhile began at zero, and one that ended is lost."""
        before, after = (dict(parse(self.read(f"{moment}.{suffix}"))) for moment in ("measuring", "measured"))
        return {key: (count - before.get(key, 0)) / self.seconds for key, count in after.items()}

    def thread_cores(self) -> dict[Name, float]:
        def parse(text: str) -> Counters:
            for thread, name, rest in re.findall(r"^(\d+) \((.*)\) (.*)$", text, re.M):
                yield (thread, name), sum(map(int, rest.split()[11:13])) / TICKS_PER_SECOND

        return self.rates("threads", parse)

    def traffic(self, counter: str, peers: set[str]) -> float:
        """Sums a counter of the connections to those machines."""

        def parse(text: str) -> Counters:
            for line in text.splitlines():
                count = re.search(rf"\b{counter}:(\d+)", line)
                yield tuple(line.split()[2:4]), int(count[1]) if count else 0

        return sum(
            rate
            for (_, peer), rate in self.rates("sockets", parse).items()
            if re.sub(r"^\[::ffff:|]?:\d+$", "", peer) in peers
        )

    def figures(self, stores: set[str], everybody: set[str]) -> dict[str, float]:
        threads = self.thread_cores()
        heap = re.search(r"Total +\d+ +(\d+)", self.read("heap"))
        return {
            "busyCores": self.busy,
            "serverCores": sum(threads.values()),
            "stolenCores": self.stolen,
            "liveHeapMib": int(heap[1]) / 2**20 if heap else float("nan"),
            "fromStoresMBps": self.traffic("bytes_received", stores) / 1e6,
            "sentMBps": self.traffic("bytes_sent", everybody) / 1e6,
            "sentKiloPacketsPs": self.traffic("segs_out", everybody) / 1e3,
        }

    def busiest_threads(self) -> str:
        busiest = collections.Counter(self.thread_cores()).most_common(3)
        return ", ".join(f"{name.removeprefix('hawser-')} {cores:.0%}" for (_, name), cores in busiest)


def print_row(name: str, figures: dict[str, float], remark: str = "") -> None:
    cells = "".join(f"{value:9.{0 if value >= 100 else 2}f}" for value in figures.values())
    print(f"{name:16}{cells}  {remark}")


def print_machines(machines: list[Machine], report: dict[str, Any]) -> None:
    stores = {machine.address for machine in machines if machine.role == "store"}
    everybody = {machine.address for machine in machines}
    print(f"\n{'':16}{'cores':>9}{'':18}{'live':>9}{'MB/s from':>10}{'sent':>8}{'1000':>9}")
    print(
        f"{'server':16}"
        + "".join(f"{title:>9}" for title in ("busy", "server", "stolen", "heap MiB", "stores", "MB/s", "packets")),
        " busiest threads",
    )
    report["servers"] = {}
    for role in "store", "gateway":
        rows = [(machine, machine.figures(stores, everybody)) for machine in machines if machine.role == role]
        rows.sort(key=lambda row: int(row[0].id))
        report["servers"].update({machine.id: dict(figures, role=role) for machine, figures in rows})
        if role == "gateway" and len(rows) > 3:
            picks: dict[str, Callable[[Iterable[float]], float]] = {"median": statistics.median, "most": max}
            for name, pick in picks.items():
                print_row(f"gateways' {name}", {key: pick(figures[key] for _, figures in rows) for key in rows[0][1]})
            rows = [max(rows, key=lambda row: row[0].busy)]
        for machine, figures in rows:
            hot = " (hot)" if int(machine.id) == report.get("floor", {}).get("leader") else ""
            print_row(f"{role} {machine.id}{hot}", figures, machine.busiest_threads())
    drivers = [machine for machine in machines if machine.role == "driver"]
    if drivers:
        print(
            f"Drivers' machines: at most {max(m.busy for m in drivers):.1f} of {drivers[0].cores} cores busy,"
            f" and {max(m.stolen for m in drivers):.1f} stolen"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hawser", default=Path(__file__).resolve().parent / "../../../hawser")
    parser.add_argument("--json", type=Path, help="where to write the report, with the servers' figures added")
    parser.add_argument("folders", nargs="+", type=Path)
    options = parser.parse_args()

    parts = [folder / "part.json" for folder in options.folders if (folder / "part.json").exists()]
    if not parts:
        sys.exit("No driver has left a result. See bench.log and server.log in those folders.")
    with tempfile.NamedTemporaryFile("r") as merged:
        status = subprocess.run([options.hawser, "bench", "merge", "--json", merged.name, *parts]).returncode
        report = json.loads(merged.read() or sys.exit(status))
    print_machines([Machine(folder) for folder in options.folders if (folder / "measured.machine").exists()], report)
    if options.json:
        options.json.write_text(json.dumps(report, indent=1).replace("Infinity", "1e999").replace("NaN", "null"))
    sys.exit(status)


main()
