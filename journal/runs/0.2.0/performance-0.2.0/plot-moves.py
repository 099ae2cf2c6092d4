#!/usr/bin/env python3
"""Draws moves.svg from the runs of one-machine.csv on quiet machines: the median of each."""
import csv
from statistics import median
from pathlib import Path

HERE = Path(__file__).parent
LABEL_WIDTH, BAR_WIDTH, ROW_HEIGHT = 250, 420, 34
FIRST_QUIET_SITTING = 10
PEERS = ("PostgreSQL", "Ignite", "etcd")

rates = {}
with open(HERE / "one-machine.csv") as file:
    for run in csv.DictReader(file):
        if run["workload"] == "moves" and int(run["sitting"]) >= FIRST_QUIET_SITTING:
            name = ", ".join(filter(None, [run["code"], run["set_up"]]))
            rates.setdefault(name, []).append(int(run["commits_per_s"]))
medians = {name: round(median(runs)) for name, runs in rates.items()}
bars = [("Target", 10 * next(rate for name, rate in medians.items() if name.startswith("PostgreSQL")), "#ddd")]
for name, rate in sorted(medians.items(), key=lambda bar: -bar[1]):
    bars.append((name, rate, "#888") if name.startswith(PEERS) else ("Hawser " + name, rate, "#1f6fb2"))

shapes = ['<rect width="100%" height="100%" fill="white"/>', '<text x="10" y="22">Moves a second on 16 cores</text>']
for row, (name, rate, colour) in enumerate(bars, start=1):
    top, width = row * ROW_HEIGHT, round(BAR_WIDTH * rate / bars[0][1])
    shapes += [
        f'<text x="10" y="{top + 18}">{name}</text>',
        f'<rect x="{LABEL_WIDTH}" y="{top}" width="{width}" height="26" fill="{colour}"/>',
        f'<text x="{LABEL_WIDTH + width + 6}" y="{top + 18}">{rate:,}</text>',
    ]
size = f'width="{LABEL_WIDTH + BAR_WIDTH + 80}" height="{(len(bars) + 1) * ROW_HEIGHT + 6}"'
header = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="14">'
(HERE / "moves.svg").write_text("\n".join([header, *shapes, "</svg>\n"]))
