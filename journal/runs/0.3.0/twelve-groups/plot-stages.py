#!/usr/bin/env python3
"""Draws stages.svg from the reports of some runs of peak: plot-stages.py REPORT.json..."""

import json
import pathlib
import sys
from collections.abc import Callable
from typing import Any

LEFT, WIDTH, ROW = 110, 620, 22
COLOURS = ["#4477aa", "#66ccee", "#228833", "#ccbb44", "#ee6677"]
FLOOR_COLOUR = "#999999"

Report = dict[str, Any]
Parts = dict[str, float]


def means(report: Report, kind: str) -> Callable[..., float]:
    """Returns a function that adds up the mean times of some stages of a class."""
    stages = report["stages"][kind]
    return lambda *names: sum(stages[name]["meanMs"] for name in names if name in stages)


def handoff(report: Report) -> Parts:
    mean = means(report, "hotHeader")
    return {
        "to the holder and back": mean("gatewayHolder"),
        "for the grant's frame": mean("gatewayFrame"),
        "between leader and lane": mean("leaderHolder") - mean("gatewayFrame", "gatewayHolder"),
        "for a batch": mean("leaderAdmission", "leaderBatch"),
        "in the log": mean("leaderLog"),
    }


def ordinary_commit(report: Report) -> Parts:
    mean, on_servers = means(report, "status"), means(report, "noTurn")
    in_leader = on_servers("leaderAdmission", "leaderBatch", "leaderLog")
    return {
        "to the leader and back": mean("sent") - in_leader,
        "for a batch, and in the log": in_leader,
        "for the view": mean("awaitingView"),
        "for the watcher": mean("watcher"),
        "all else": mean(
            "generator", "queued", "running", "inLine", "awaitingTurn", "rerunning", "sentInVain", "completion"
        ),
    }


def text(x: float, y: int, words: str, style: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y}" {style}>{words}</text>'


def box(x: float, y: int, width: float, height: int, colour: str) -> str:
    return f'<rect x="{x:.1f}" y="{y}" width="{max(width, 0):.1f}" height="{height}" fill="{colour}"/>'


def panel(top: int, title: str, parts_of: Callable[[Report], Parts], reports: list[Report]) -> tuple[list[str], int]:
    """Returns the shapes of a stacked bar for each run, with its floor under it, and where the next panel begins."""
    bars = [parts_of(report) for report in reports]
    scale = WIDTH / max(sum(bar.values()) for bar in bars)
    shapes = [text(10, top, title, 'font-weight="bold"')]
    x = 10.0
    for name, colour in [*zip(bars[0], COLOURS), ("bare floor", FLOOR_COLOUR)]:
        shapes += [box(x, top + 10, 10, 10, colour), text(x + 14, top + 19, name)]
        x += 30 + 6 * len(name)
    y = top + 34
    for number, (bar, report) in enumerate(zip(bars, reports), start=1):
        shapes.append(text(10, y + 15, f"Run {number}"))
        x = LEFT
        for ms, colour in zip(bar.values(), COLOURS):
            shapes.append(box(x, y, ms * scale, ROW, colour))
            if ms * scale > 26:
                shapes.append(text(x + ms * scale / 2, y + 15, f"{ms:.1f}", 'text-anchor="middle"'))
            x += max(ms, 0) * scale
        floor = report["floor"]["fourHopMeanMs"]
        shapes += [
            text(x + 6, y + 15, f"{sum(bar.values()):.1f} ms"),
            box(LEFT, y + ROW + 2, floor * scale, ROW // 2, FLOOR_COLOUR),
            text(LEFT + floor * scale + 6, y + ROW + 12, f"{floor:.1f} ms"),
        ]
        y += 2 * ROW + 4
    return shapes, y + 20


def main(files: list[str]) -> None:
    reports = [json.loads(pathlib.Path(file).read_text()) for file in files]
    upper, top = panel(20, "A handoff of the hot header, mean", handoff, reports)
    lower, bottom = panel(top, "A status commit until it is visible, mean", ordinary_commit, reports)
    font = 'font-family="sans-serif" font-size="12"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" width="820" height="{bottom}" {font}>'
    shapes = [head, box(0, 0, 820, bottom, "white"), *upper, *lower, "</svg>\n"]
    (pathlib.Path(__file__).parent / "stages.svg").write_text("\n".join(shapes))


if __name__ == "__main__":
    main(sys.argv[1:] or sys.exit(__doc__))
