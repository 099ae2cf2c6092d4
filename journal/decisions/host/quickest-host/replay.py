#!/usr/bin/env python3
"""Replays real hosts against the rule that moves the lead to a quicker one, and a fluid model of the header's queue.

withheld.txt has, by the second, the percentage of the time that each of 43 machines wanted and did not get.
"""

import math
import pathlib
import random
import statistics

HERE = pathlib.Path(__file__).parent
REPORTS = 5
Host = list[float]


def rows(path: pathlib.Path) -> list[Host]:
    return [[int(percent) / 100 for percent in line.split()] for line in path.read_text().splitlines()]


def play(hosts: list[Host], margin: float, evidence: float, lost_seconds: float) -> tuple[float, float, float]:
    """Returns the part of the time in which the header is 0.1 s behind, its longest wait, and the moves in a minute."""
    recent, usual = [host[0] for host in hosts], [host[0] for host in hosts]
    leader, excess, doubt, calm, moves, backlog, waits = 0, 0.0, 1, 0, 0, 0.0, []
    for report in range(REPORTS * len(hosts[0])):
        now = [host[report // REPORTS] for host in hosts]
        recent = [old + (new - old) / 4 for old, new in zip(recent, now, strict=True)]
        usual = [old + (new - old) / (12 if new > old else 75) for old, new in zip(usual, now, strict=True)]
        expected, best = min((max(recent[i], usual[i]), i) for i in range(len(hosts)) if i != leader)
        step = 2 * math.log((1 - expected) / (1 - recent[leader])) - math.log(margin)
        excess = max(0, excess + step / REPORTS)
        calm = calm + 1 if step <= 0 else 0
        doubt = 1 if calm >= 10 * REPORTS else doubt
        if excess >= evidence * doubt:
            leader, excess, doubt, calm, moves = best, 0, min(4 * doubt, 64), 0, moves + 1
            backlog += 100 * lost_seconds
        backlog = min(1000, max(0, backlog + (100 - (1 - now[leader]) ** 2 * 1000 / 5.5) / REPORTS))
        waits.append(backlog / 100)
    return statistics.mean(wait > 0.1 for wait in waits), max(waits), moves * 60 / len(hosts[0])


OLDER = [[part / (part + 0.5) for part in host] for host in rows(HERE.parent / "new-leaders/steal.txt")]
for name, machines in ("six hosts", OLDER), ("43 hosts", rows(HERE / "withheld.txt")):
    triples = [random.Random(seed).sample(machines, 3) for seed in range(100)]
    for lost in 0.3, 2:
        print(f"{name}, a move costs {lost} s")
        for margin, evidence in (1.25, math.inf), (1.25, 0.5), (1.25, 1.5), (1.25, 4), (1.1, 1.5), (1.5, 1.5):
            late, worst, moved = zip(*(play(hosts, margin, evidence, lost) for hosts in triples), strict=True)
            means = (statistics.mean(figures) for figures in (late, worst, moved))
            print("  margin {}, evidence {}: {:.0%} late, worst {:.1f} s, {:.2f} moves".format(margin, evidence, *means))
