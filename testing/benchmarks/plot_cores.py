#!/usr/bin/env python3
"""Plots each cluster's rate as a bar, and its p99s as lines, against its cores, as SVG.

Usage: plot_cores.py SIZES >cores.svg, where SIZES is a CSV file with the columns cores, rate, reads and writes.
"""

import csv
import sys

from plot import HEIGHT, LEFT, TOP, WIDTH, print_svg, text, y

SERIES = {"reads": "#0072b2", "writes": "#d55e00"}
BAR = 60
MIDDLE = 'text-anchor="middle"'


def shapes(sizes):
    def x(size):
        return LEFT + (WIDTH - BAR) * size["cores"] / max(each["cores"] for each in sizes)

    for size in sizes:
        height = (HEIGHT - 20) * size["rate"] / max(each["rate"] for each in sizes)
        yield f'<path d="M{x(size):.0f} {TOP + HEIGHT}v-{height:.0f}" stroke="#ccc" stroke-width="{BAR}"/>'
        yield text(x(size), TOP + HEIGHT - height - 5, f'{size["rate"]:,}/s', MIDDLE)
        yield text(x(size), TOP + HEIGHT + 18, f'{size["cores"]} cores', MIDDLE)
    yield text(LEFT, TOP - 12, "Statements a second (bars), and the p99 at that rate (lines)")
    for column, colour in SERIES.items():
        points = " ".join(f"{x(size):.0f},{y(size[column]):.0f}" for size in sizes)
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
        yield text(x(sizes[-1]) + BAR / 2 + 5, y(sizes[-1][column]) + 4, column, f'fill="{colour}"')


if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] == "--help":
        sys.exit(__doc__)
    with open(sys.argv[1], newline="") as file:
        print_svg(shapes([{column: int(cell) for column, cell in row.items()} for row in csv.DictReader(file)]))
