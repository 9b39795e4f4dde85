#!/usr/bin/env python3
"""Plots the p99 against the offered rate as SVG: a dot for each run, and a line through the medians.

Usage: plot_rates.py RATES >rates.svg, where RATES is a CSV file with the columns server, rate and p99_ms.
"""

import csv
import statistics
import sys

from plot import HEIGHT, LEFT, TOP, WIDTH, print_svg, text, y

COLOURS = ["#0072b2", "#d55e00", "#009e73", "#999999"]
RATE_STEP = 10_000


def shapes(servers):
    highest = max(rate for waits in servers.values() for rate in waits)

    def x(rate):
        return LEFT + WIDTH * rate / highest

    for rate in range(0, highest + 1, RATE_STEP):
        yield text(x(rate), TOP + HEIGHT + 18, f"{rate:,}/s", 'text-anchor="middle"')
    yield text(LEFT, TOP - 12, "p99 of short statements, against statements offered a second")
    for place, ((server, waits), colour) in enumerate(zip(servers.items(), COLOURS)):
        points = " ".join(f"{x(rate):.0f},{y(statistics.median(waits[rate])):.0f}" for rate in sorted(waits))
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
        for rate, runs in waits.items():
            for millis in runs:
                yield f'<circle cx="{x(rate):.0f}" cy="{y(millis):.0f}" r="2.5" fill="{colour}"/>'
        yield text(LEFT + 8, TOP + 16 * (place + 1), server, f'fill="{colour}"')


def main():
    if len(sys.argv) != 2 or sys.argv[1] == "--help":
        sys.exit(__doc__)
    servers = {}
    with open(sys.argv[1], newline="") as file:
        for row in csv.DictReader(file):
            servers.setdefault(row["server"], {}).setdefault(int(row["rate"]), []).append(float(row["p99_ms"]))
    if not 0 < len(servers) <= len(COLOURS):
        sys.exit(f"{sys.argv[1]} must name 1 to {len(COLOURS)} servers")
    print_svg(shapes(servers))


if __name__ == "__main__":
    main()
