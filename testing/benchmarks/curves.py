#!/usr/bin/env python3
"""Usage: curves.py <points.csv >curves.svg

Plots curves through points. The header names the curve, x and y, and the last two label the axes.
Both axes start at zero, unless y spans a decade or more. It is then logarithmic.
"""

import csv
import math
import sys

LEFT, TOP, WIDTH, HEIGHT = 70, 30, 520, 220
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#999999"]


def text(left, top, words, anchor="start", colour="black"):
    return f'<text x="{left:.0f}" y="{top:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def even_ticks(most):
    decade = 10 ** math.floor(math.log10(most / 2))
    step = next(decade * each for each in (0.5, 1, 2, 5) if most / (decade * each) <= 6)
    return [step * at for at in range(math.ceil(most / step) + 1)]


def shapes(header, points):
    xs, ys = [x for _, x, _ in points], [y for _, _, y in points]
    logarithmic = max(ys) >= 10 * min(ys)
    scale = math.log10 if logarithmic else float
    decades = range(math.floor(math.log10(min(ys))), math.ceil(math.log10(max(ys))) + 1)
    across, up = even_ticks(max(xs)), [10**each for each in decades] if logarithmic else even_ticks(max(ys))

    def left(x):
        return LEFT + WIDTH * x / across[-1]

    def top(y):
        return TOP + HEIGHT * (scale(up[-1]) - scale(y)) / (scale(up[-1]) - scale(up[0]))

    yield text(LEFT, TOP - 12, header[2])
    yield text(LEFT + WIDTH / 2, TOP + HEIGHT + 38, header[1], "middle")
    for y in up:
        yield f'<path d="M{LEFT} {top(y):.0f}h{WIDTH}" stroke="#ddd"/>' + text(LEFT - 6, top(y) + 4, f"{y:,.0f}", "end")
    for x in across:
        yield text(left(x), TOP + HEIGHT + 18, f"{x:,.0f}", "middle")
    for at, curve in enumerate(dict.fromkeys(name for name, _, _ in points)):
        colour = COLOURS[at % len(COLOURS)]
        own = [(round(left(x)), round(top(y))) for name, x, y in points if name == curve]
        yield f'<polyline points="{" ".join(f"{x},{y}" for x, y in own)}" fill="none" stroke="{colour}"/>'
        yield "".join(f'<circle cx="{x}" cy="{y}" r="3" fill="{colour}"/>' for x, y in own)
        yield text(LEFT + WIDTH + 12, TOP + 18 * at + 4, curve, colour=colour)


def main():
    header, *rows = csv.reader(sys.stdin)
    print(
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {LEFT + WIDTH + 170} {TOP + HEIGHT + 48}"'
        ' font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        *shapes(header, [(name, float(x), float(y)) for name, x, y in rows]),
        "</svg>",
        sep="\n",
    )


if __name__ == "__main__":
    if len(sys.argv) > 1:
        sys.exit(__doc__)
    main()
