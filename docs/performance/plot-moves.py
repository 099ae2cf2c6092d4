#!/usr/bin/env python3
"""Draws moves.svg from the runs of one-machine.csv that shared a sitting with PostgreSQL's."""
import csv
from pathlib import Path

HERE = Path(__file__).parent
LABEL_WIDTH, BAR_WIDTH, ROW_HEIGHT = 190, 420, 34

with open(HERE / "one-machine.csv") as file:
    runs = [run for run in csv.DictReader(file) if run["workload"] == "moves"]
peer = next(run for run in runs if run["code"].startswith("PostgreSQL"))
bars = [("Target", 10 * int(peer["commits_per_s"]), "#ddd")]
for run in runs:
    if run["sitting"] == peer["sitting"]:
        name, colour = (run["code"], "#888") if run is peer else ("Hawser " + run["code"], "#1f6fb2")
        bars.append((name, int(run["commits_per_s"]), colour))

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
