#!/usr/bin/env python3
"""Replays what six hosts withheld, in percent by the second, against a fluid model of the header's queue and the rule that moves the lead."""

import itertools
import pathlib
import statistics

STEAL = [[int(percent) for percent in line.split()] for line in pathlib.Path(__file__).with_name("steal.txt").open()]


def waits(stores: tuple[int, ...], patience: float, cost: int) -> list[float]:
    leader, slow, stalled, backlog, seconds = stores[0], 0, 0, 0.0, []
    latency = dict.fromkeys(stores, 5.0)
    for second in range(len(STEAL[0])):
        for store in stores:
            latency[store] += (5 + 0.35 * STEAL[store][second] - latency[store]) / 3
        best = min(stores, key=latency.__getitem__)
        slow = max(0, slow + (1 if latency[leader] > 1.5 * latency[best] + 1 else -1))
        if slow >= patience:
            leader, slow, stalled = best, 0, cost
        served = 20 if stalled else 1000 / (6.7 + 0.33 * STEAL[leader][second])
        stalled = max(0, stalled - 1)
        backlog = min(1000, max(0, backlog + 100 - served))
        seconds.append(backlog / 100)
    return seconds


for cost in (1, 3, 7):
    print(f"A handover of {cost} s:", end="")
    for patience in (2, 5, 10, 30, float("inf")):
        runs = [waits(stores, patience, cost) for stores in itertools.permutations(range(6), 3)]
        late = statistics.mean(wait > 0.1 for run in runs for wait in run)
        print(f" after {patience} s {late:.0%} late, worst {statistics.median(map(max, runs)):.1f} s;", end="")
    print()
