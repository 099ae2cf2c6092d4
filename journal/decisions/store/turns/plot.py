#!/usr/bin/env python3
"""Draws NAME.svg from each NAME.csv, such as sweep.sh writes. Needs only Python."""
import csv
import math
import pathlib

HERE = pathlib.Path(__file__).parent
MODES = {"turns": "#1b6ca8", "backoff": "#d98200", "retry": "#b3261e"}
# The column, its title, the marks on its axis, and whether that is logarithmic.
PANELS = [
    ("commitsPerSecond", "Commits a second", [0, 250, 500, 750, 1000, 1250], False),
    ("jain", "Jain's index (1 is fair)", [0, 0.25, 0.5, 0.75, 1], False),
    ("attemptsPerCommit", "Attempts per commit", [1, 10, 100, 1000], True),
    ("maxWaitMs", "Longest wait, ms (10,000 is the deadline)", [1, 10, 100, 1000, 10000], True),
    ("handoffMs", "Handoff, ms (dashed: one writer's cycle)", [0.5, 1, 2, 5, 10, 20], True),
    ("unfinished", "Gave up at the deadline", [0, 500, 1000, 1500], False),
]
WRITERS = [1, 10, 100, 1000]
WIDTH, HEIGHT = 330, 190


def fraction(value, marks, logarithmic):
    scale = math.log if logarithmic else float
    return (scale(value) - scale(marks[0])) / (scale(marks[-1]) - scale(marks[0]))


def text(x, y, words, anchor="middle", colour="#333"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(rows, column, title, marks, logarithmic):
    def x(writers):
        return WIDTH * fraction(writers, WRITERS, True)

    def y(value):
        return HEIGHT * (1 - fraction(value, marks, logarithmic))

    yield text(0, -12, title, "start")
    for mark in marks:
        yield f'<path d="M0 {y(mark):.0f}H{WIDTH}" stroke="#ddd"/>' + text(-6, y(mark) + 4, f"{mark:,}", "end")
    for writers in WRITERS:
        yield text(x(writers), HEIGHT + 16, f"{writers:,}")
    yield text(WIDTH / 2, HEIGHT + 32, "writers")
    if column == "handoffMs":
        alone = next(row[column] for row in rows if row["mode"] == "turns" and row["writers"] == "1")
        yield f'<path d="M0 {y(alone):.0f}H{WIDTH}" stroke="#333" stroke-dasharray="4 4"/>'
    for mode, colour in MODES.items():
        points = [(x(int(row["writers"])), y(float(row[column]))) for row in rows if row["mode"] == mode]
        line = " ".join(f"{px:.1f},{py:.1f}" for px, py in sorted(points))
        yield f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield from (f'<circle cx="{px:.1f}" cy="{py:.1f}" r="3" fill="{colour}"/>' for px, py in points)


def draw(table):
    with open(table) as data:
        rows = list(csv.DictReader(data))
    for row in rows:
        row["jain"] = row["jain"] or 1
        row["handoffMs"] = 1000 / float(row["commitsPerSecond"])
    svg = ['<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 840 865" font-family="sans-serif" font-size="13">',
           '<rect width="840" height="865" fill="white"/>']
    svg += [text(330 + 90 * i, 20, f"&#9679; {mode}", colour=colour) for i, (mode, colour) in enumerate(MODES.items())]
    for i, spec in enumerate(PANELS):
        svg += [f'<g transform="translate({60 + 410 * (i % 2)},{65 + 275 * (i // 2)})">', *panel(rows, *spec), "</g>"]
    table.with_suffix(".svg").write_text("\n".join(svg) + "\n</svg>\n")


if __name__ == "__main__":
    for path in HERE.glob("*.csv"):
        draw(path)
