#!/usr/bin/env python3
"""Adds up the files of `turntable bench --histograms`: merge.py START STEP FILE...

Prints the rate, and each kind's p50/p99 in ms, for every STEP seconds from the Unix time START.
With STEP given as A-B,C-D it prints those spans of seconds instead.
"""

import collections
import sys

GROWTH = 1.03
KINDS = ["read", "write", "dashboard", "catalog", "payment", "flip"]


def load(names, start):
    seconds = collections.defaultdict(lambda: collections.defaultdict(collections.Counter))
    for name in names:
        with open(name, encoding="utf-8") as lines:
            for line in lines:
                second, kind, counts = line.split(",")
                for pair in counts.split():
                    bucket, count = map(int, pair.split(":"))
                    seconds[int(second) - start][kind][bucket] += count
    return seconds


def percentile(counts, share):
    left = share * counts.total()
    for bucket in sorted(counts):
        left -= counts[bucket]
        if left <= 0:
            return GROWTH**bucket / 1000
    return 0


def main(start, step, *names):
    seconds = load(names, int(start))
    if "-" in step:
        spans = [tuple(map(int, span.split("-"))) for span in step.split(",")]
    else:
        spans = [(first, first + int(step)) for first in range(0, max(seconds) + 1, int(step))]
    print(f"{'seconds':>9}{'rate':>8}" + "".join(f"{kind:>14}" for kind in KINDS) + "   worst short")
    for first, end in spans:
        waits = {kind: collections.Counter() for kind in KINDS}
        for second in range(first, end):
            for kind in KINDS:
                waits[kind].update(seconds[second][kind])
        rate = sum(waits[kind].total() for kind in KINDS if kind != "flip") / (end - first)
        cells = [f"{percentile(waits[kind], 0.5):.1f}/{percentile(waits[kind], 0.99):.1f}" for kind in KINDS]
        worst = percentile(waits["read"] + waits["write"], 1)
        print(f"{first:>4}-{end:<4}{rate:>8.0f}" + "".join(f" {cell:>13}" for cell in cells) + f"{worst:>14.0f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
