#!/usr/bin/env python3
"""Draws moves.svg from the runs of one-machine.csv in the last sitting with PostgreSQL's: the median of each."""
import csv
from statistics import median
from pathlib import Path

HERE = Path(__file__).parent
LABEL_WIDTH, BAR_WIDTH, ROW_HEIGHT = 190, 420, 34

with open(HERE / "one-machine.csv") as file:
    runs = [run for run in csv.DictReader(file) if run["workload"] == "moves"]
peer = [run for run in runs if run["code"].startswith("PostgreSQL")][-1]
rates = {}
for run in runs:
    if run["sitting"] == peer["sitting"]:
        rates.setdefault(run["code"], []).append(int(run["commits_per_s"]))
bars = [("Target", 10 * median(rates[peer["code"]]), "#ddd")]
for code in sorted(rates, key=lambda code: -median(rates[code])):
    name, colour = (code, "#888") if code == peer["code"] else ("Hawser " + code, "#1f6fb2")
    bars.append((name, median(rates[code]), colour))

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
