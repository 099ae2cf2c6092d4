#!/usr/bin/env python3
"""Draws growth.svg from table.py's reports of some runs of peak at different scales: plot-growth.py REPORT.json..."""

import json
import math
from collections.abc import Callable
from typing import Any
import pathlib
import sys

SCALES = [0.25, 1, 4]
LEFT, TOP, WIDTH, HEIGHT, PANEL = 50, 40, 300, 200, 400
ORDINARY = ["status", "localMove", "crossMove", "fiveShares"]
BLUE, RED = "#4477aa", "#ee6677"


Report = dict[str, Any]
Figure = Callable[[Report], float]


def micros_a_commit(cores: str) -> Figure:
    return lambda report: 1e6 * sum(server[cores] for server in report["servers"].values()) / report["commitsPerSecond"]


def worst_ordinary(figure: str) -> Figure:
    return lambda report: max(report["classes"][kind][figure] for kind in ORDINARY)


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(left: int, title: str, step: int, series: list[tuple[str, str, Figure]], reports: list[Report]) -> list[str]:
    """Draws a dot for each run in each series, which is a label, a colour and a function of a report."""
    top = step * math.ceil(max(value(report) for _, _, value in series for report in reports) / step)

    def x_of(scale: float) -> float:
        return left + WIDTH * (math.log(scale / SCALES[0], 4) + 0.5) / len(SCALES)

    def y_of(value: float) -> float:
        return TOP + HEIGHT * (1 - value / top)

    parts = [text(left, TOP - 18, title, "start")]
    for mark in range(0, top + 1, step):
        parts.append(f'<path d="M{left} {y_of(mark):.0f}h{WIDTH}" stroke="#ddd"/>')
        parts.append(text(left - 6, y_of(mark) + 4, f"{mark:,}", "end"))
    for scale in SCALES:
        parts.append(text(x_of(scale), TOP + HEIGHT + 18, f"scale {scale}"))
        if all(report["scale"] != scale for report in reports):
            parts.append(text(x_of(scale), TOP + HEIGHT / 2 - 6, "no result", colour="#888"))
    for column, (label, colour, value) in enumerate(series):
        parts.append(text(left + column * WIDTH / 2, TOP + HEIGHT + 42, f"&#9679; {label}", "start", colour))
        for report in reports:
            parts.append(
                f'<circle cx="{x_of(report["scale"]):.0f}" cy="{y_of(value(report)):.0f}" r="4" fill="{colour}"/>'
            )
    return parts


reports = [json.loads(pathlib.Path(name).read_text()) for name in sys.argv[1:]]
cost = [("whole machines", RED, micros_a_commit("busyCores")), ("servers alone", BLUE, micros_a_commit("serverCores"))]
latency = [("p99", RED, worst_ordinary("visibleP99Ms")), ("p50", BLUE, worst_ordinary("visibleP50Ms"))]
size = f'width="{2 * PANEL}" height="{TOP + HEIGHT + 56}"'
pathlib.Path(__file__).with_name("growth.svg").write_text(
    "\n".join(
        [
            f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">',
            f'<rect {size} fill="white"/>',
            *panel(LEFT, "Processor time for each commit, &#181;s", 200, cost, reports),
            *panel(LEFT + PANEL, "Worst ordinary class, until visible, ms", 50, latency, reports),
            "</svg>\n",
        ]
    )
)
