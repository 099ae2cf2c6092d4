#!/usr/bin/env python3
"""Prints after how many seconds the rule for stalling leaders would act: on hosts that lose a steady part of their time, and on six real ones."""

import pathlib
import random

STEAL = pathlib.Path(__file__).parent.parent / "new-leaders" / "steal.txt"


def reports(percents: list[int]) -> list[int]:
    """Stops a host in slices of 5 to 45 ms, for the given part of each second."""
    sent, wakes, missed = [], 0, 0
    for millis in range(1000 * len(percents)):
        percent = percents[millis // 1000]
        if millis > wakes and random.random() * 25 * (100 - percent) < percent:
            wakes = millis + random.randint(5, 45)
        missed += millis % 20 == 0 and wakes - millis > 3
        if millis % 200 == 199:
            sent.append(10 * missed)
            missed = 0
    return sent


def found_after(leader: list[int], followers: list[list[int]]) -> float:
    excess, averages = 0.0, [0.0] * len(followers)
    for ping, percent in enumerate(leader):
        averages = [average + (own[ping] - average) / 8 for average, own in zip(averages, followers)]
        excess = max(0, excess + percent - min(averages, default=0) - 28)
        if excess >= 100:
            return (ping + 1) / 5
    return float("inf")


for lost, seconds, runs in ((50, 8, 300), (40, 40, 40), (30, 200, 40), (25, 3600, 4), (20, 3600, 4), (15, 3600, 4), (10, 3600, 4)):
    times = sorted(found_after(reports([lost] * seconds), []) for _ in range(runs))
    print(f"{lost}%:", *(times[runs * rank // 100] for rank in (0, 50, 90, 99)))
hosts = [reports([int(percent) for percent in line.split()]) for line in STEAL.open()]
print("Real hosts:", *(found_after(host, [other for other in hosts if other is not host][:2]) for host in hosts))
