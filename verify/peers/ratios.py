#!/usr/bin/env python3
"""Prints every run that compare.sh left in a folder, and the ratios of the medians. Usage: ratios.py FOLDER ROUNDS"""
from __future__ import annotations

import json
import math
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

WORKLOADS = ("moves", "lone", "hot")
MUST_BE_ZERO = ("misplaced", "lostMoves", "errors", "inTwo", "inNone", "wentBack", "staleKeys", "starved")
CELL = 26


@dataclass
class Run:
    per_second: float
    p50_ms: float
    p99_ms: float
    server_micros: float
    faults: list[str]


@dataclass
class Row:
    """One way to run a workload. A round that gave no result has None."""
    system: str
    workload: str
    label: str
    runs: list[Run | None]

    def median(self, figure: Callable[[Run], float]) -> float:
        return statistics.median([figure(run) for run in self.runs if run] or [math.nan])

    def passed(self) -> bool:
        return all(run and not run.faults for run in self.runs)


def read_hawser(file: Path, workload: str) -> Run | None:
    if not file.exists():
        return None
    report = json.loads(file.read_text())
    faults = [f"{key}={report[key]}" for key in ("violations", "unfinished") if report[key]]
    if file.with_suffix(".failed").exists():
        faults.append("exit")
    per_second = report["commitsPerSecond"]
    # The peers' lone writers are timed until durable, so Hawser's is too.
    p50_ms = report["durableP50Ms" if workload == "lone" else "confirmP50Ms"]
    return Run(per_second, p50_ms, report["confirmP99Ms"], report["serverCores"] * 1e6 / max(per_second, 1), faults)


def read_peer(log: Path, position: int) -> Run | None:
    """Reads the result of a peer's step. Positions count from 0, after the step that loads the data."""
    lines = [line for line in log.read_text().splitlines() if line.startswith("RESULT")][1:]
    if position >= len(lines):
        return None
    _, _, _, step, *words = lines[position].split()
    result = dict(word.split("=") for word in words)
    faults = [f"{key}={result[key]}" for key in MUST_BE_ZERO if result.get(key, "0") != "0"]
    if result.get("counterOk") == "false":
        faults.append("counter")
    per_second = float(result["commits/s"])
    if "follow" in step.split(":"):
        # A move counts when the live copy has it too.
        per_second = min(per_second, float(result["seen/s"]))
    p99_ms = float(result.get("visible.p99", result["p99"]))
    return Run(per_second, float(result["p50"]), p99_ms, float(result["serverCpuS/1k"]) * 1000, faults)


def read_rows(folder: Path, rounds: range) -> list[Row]:
    """Returns the rows by workload, and within one in the order of compare.sh, which has Hawser first."""
    rows: list[Row] = []
    for line in (folder / "rows").read_text().strip().splitlines():
        system, workload, label, _ = line.split("|")
        position = sum(row.system == system for row in rows)
        if system == "hawser":
            runs = [read_hawser(folder / f"{number}-hawser-{workload}.json", workload) for number in rounds]
        else:
            runs = [read_peer(folder / f"{number}-{system}.log", position) for number in rounds]
        rows.append(Row(system, workload, label, runs))
    return [row for workload in WORKLOADS for row in rows if row.workload == workload]


def print_runs(row: Row) -> None:
    cells = [f"{run.per_second:7,.0f} ({run.p50_ms:.2f}/{run.p99_ms:.0f})" if run else " FAILED" for run in row.runs]
    faults = [f"round {number}: {fault}" for number, run in enumerate(row.runs, 1) if run for fault in run.faults]
    print(f"{row.system:9}{row.label:47}{''.join(cell.ljust(CELL) for cell in cells)}"
          f"  {row.median(lambda run: run.server_micros):5.0f}  {', '.join(faults)}".rstrip())


def print_ratio(hawser: Row, peer: Row) -> None:
    if peer.workload == "lone":
        ours, theirs = (row.median(lambda run: run.p50_ms) for row in (hawser, peer))
        ratio, figures = theirs / ours, f"{ours:.2f} against {theirs:.2f} ms"
    else:
        ours, theirs = (row.median(lambda run: run.per_second) for row in (hawser, peer))
        ratio, figures = ours / theirs if theirs else math.inf, f"{ours:,.0f} against {theirs:,.0f} a second"
    print(f"{peer.workload:6}{peer.system:9}{peer.label:38}{ratio:6.2f}   {figures}")


def main(folder: Path, rounds: int) -> int:
    rows = read_rows(folder, range(1, rounds + 1))
    hawser = {row.workload: row for row in rows if row.system == "hawser"}
    for row in rows:
        if row.system == "hawser":
            heading = "commits/s (p50/p99 ms) in each round".ljust(CELL * rounds)
            print(f"\n{row.workload.upper():56}{heading}  server CPU us a commit")
        print_runs(row)
    passed = all(row.passed() for row in rows)
    print("\nEvery check passed, with no torn view." if passed else "\nA RUN FAILED, OR FAILED A CHECK: see the logs.")
    print("With a peer's subscribers, the p99 is until they see the move.")
    print("\nRATIOS OF THE MEDIANS (above 1: Hawser is better)")
    for row in rows:
        if row.system != "hawser":
            print_ratio(hawser[row.workload], row)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2])))
