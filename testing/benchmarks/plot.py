#!/usr/bin/env python3
"""Plots the CSV of `turntable bench --timeline` as SVG.

Usage: plot.py TIMELINE [EVENTS] >timeline.svg, where each line of EVENTS is "time,label".
"""

import csv
import itertools
import math
import sys

LEFT, TOP, WIDTH, HEIGHT = 70, 30, 700, 240
DECADES = 5  # From 0.1 ms to 10 s. Longer waits are drawn at the top.
SERIES = {"worst_ms": "#999999", "p99_ms": "#d55e00", "p50_ms": "#0072b2"}


def y(millis):
    return TOP + HEIGHT * (1 - min(math.log10(max(millis, 0.1)) + 1, DECADES) / DECADES)


def text(left, top, words, extra=""):
    return f'<text x="{left:.0f}" y="{top:.0f}" {extra}>{words}</text>'


def wait_axis():
    for decade in range(DECADES + 1):
        millis = 10.0 ** (decade - 1)
        yield f'<path d="M{LEFT} {y(millis):.0f}h{WIDTH}" stroke="#ddd"/>'
        yield text(LEFT - 6, y(millis) + 4, f"{millis:g} ms", 'text-anchor="end"')


def print_svg(content):
    print(
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {LEFT + WIDTH + 50} {TOP + HEIGHT + 30}"'
        ' font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        *wait_axis(),
        *content,
        "</svg>",
        sep="\n",
    )


def shapes(rows, events):
    def x(second):
        return LEFT + WIDTH * second / len(rows)

    for second in range(0, len(rows), 10 * math.ceil(len(rows) / 120)):
        yield text(x(second), TOP + HEIGHT + 18, f"{second} s")
    for phase, seconds in itertools.groupby(range(len(rows)), lambda at: rows[at]["phase"]):
        left = x(next(seconds))
        yield f'<path d="M{left:.0f} {TOP - 20}v{HEIGHT + 20}" stroke="#999"/>'
        yield text(left + 5, TOP - 8, phase)
    for at, row in enumerate(rows):
        if row["time"] in events:
            yield text(x(at), TOP + 12, events[row["time"]], 'text-anchor="middle"')
    for column, colour in SERIES.items():
        points = " ".join(f"{x(at):.0f},{y(float(row[column])):.0f}" for at, row in enumerate(rows))
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
        yield text(LEFT + WIDTH, y(float(rows[-1][column])) + 4, column[:-3], f'fill="{colour}"')


def main():
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    with open(sys.argv[1], newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["phase"]]
    events = {}
    if len(sys.argv) == 3:
        with open(sys.argv[2], newline="") as file:
            events = dict(csv.reader(file))
    if not rows:
        sys.exit(f"{sys.argv[1]} has no timed seconds")
    print_svg(shapes(rows, events))


if __name__ == "__main__":
    main()
