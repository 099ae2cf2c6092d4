#!/usr/bin/env python3
"""Draws the plots of "Many machines" from the timelines beside this file. Needs only Python."""
import csv
import math
import pathlib
import statistics

HERE = pathlib.Path(__file__).parent
LEFT, TOP, WIDTH, HEIGHT, GAP = 70, 30, 640, 170, 70
MILLIS = [10, 100, 1000, 10000]
BLUE, ORANGE, RED = "#1b6ca8", "#d98200", "#b3261e"


def read(name):
    with open(HERE / name) as rows:
        return [{key: float(value) for key, value in row.items()} for row in csv.DictReader(rows)]


def text(x, y, words, anchor="middle", colour="#333"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(top, title, x_marks, y_marks, lines):
    """Draws lines of (label, colour, points). An axis that starts above zero is logarithmic."""
    scale = math.log if y_marks[0] > 0 else float

    def x_of(x):
        return LEFT + WIDTH * (x - x_marks[0]) / (x_marks[-1] - x_marks[0])

    def y_of(y):
        shown = min(max(y, y_marks[0]), y_marks[-1])
        return top + HEIGHT * (scale(y_marks[-1]) - scale(shown)) / (scale(y_marks[-1]) - scale(y_marks[0]))

    parts = [text(LEFT, top - 12, title, "start")]
    for mark in y_marks:
        parts.append(f'<path d="M{LEFT} {y_of(mark):.0f}h{WIDTH}" stroke="#ddd"/>')
        parts.append(text(LEFT - 8, y_of(mark) + 4, f"{mark:,}", "end"))
    parts += [text(x_of(mark), top + HEIGHT + 18, f"{mark:,}") for mark in x_marks]
    for row, (label, colour, points) in enumerate(lines):
        path = " ".join(f"{x_of(x):.1f},{y_of(y):.1f}" for x, y in points)
        parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="1.4"/>')
        parts.append(text(LEFT + WIDTH + 10, top + 14 + 18 * row, label, "start", colour))
    return parts


def save(name, panels):
    size = f'width="{LEFT + WIDTH + 120}" height="{len(panels) * (HEIGHT + GAP)}"'
    parts = [part for row, drawing in enumerate(panels) for part in panel(TOP + row * (HEIGHT + GAP), *drawing)]
    svg = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
    (HERE / name).write_text("\n".join([svg, f'<rect {size} fill="white"/>', *parts, "</svg>\n"]))


def latencies(points_of):
    return [("visible p99", RED, points_of("visibleP99Ms")),
            ("confirmed p99", ORANGE, points_of("confirmP99Ms")),
            ("confirmed p50", BLUE, points_of("confirmP50Ms"))]


def timeline(name, last_second):
    rows = [row for row in read(name + ".csv") if 0 <= row["second"] < last_second]
    seconds = list(range(0, last_second + 1, 30))

    def over_time(column):
        return [(row["second"], row[column]) for row in rows]

    save(name + ".svg", [
        ("Commits in each second", seconds, [0, 30000, 60000, 90000], [("", BLUE, over_time("commits"))]),
        ("All classes together, ms, by second of start (the top also stands for unfinished)", seconds, MILLIS,
         latencies(over_time))])


def against_load(name):
    rows = read(name + ".csv")
    rates = list(range(10000, 60001, 10000))

    def by_rate(column):
        return [(rate, statistics.median(row[column] for row in rows if abs(row["commits"] - rate) < 5000))
                for rate in rates]

    save("load.svg", [("The median second, ms, against commits a second (from the warm-up's ramp)", rates, MILLIS[:3],
                       latencies(by_rate))])


timeline("peak", 300)
timeline("faults", 210)
against_load("peak")
