#!/usr/bin/env python3
"""Usage: garbage.py TIMELINE LOG...

Shows whether slow seconds are those in which a node collects garbage. TIMELINE comes from `turntable bench --timeline`.
Each LOG comes from a node that ran with TURNTABLE_JAVA_OPTIONS=-Xlog:gc:file=DIR/%p.gc:utctime, and is shown by its name.
"""
import csv
import re
import statistics
import sys
from datetime import datetime
from pathlib import Path

COLLECTION = re.compile(r"\[(\S+?)\] GC\(\d+\) (?:Minor|Major|Pause) .* ([\d.]+)(m?s)$")


def collections(log):
    """Each one's first and last moment, in seconds."""
    for found in filter(None, map(COLLECTION.match, log.read_text().splitlines())):
        end = datetime.fromisoformat(found[1]).timestamp()
        yield end - float(found[2]) / (1000 if found[3] == "ms" else 1), end


def show(name, p99s):
    if p99s:
        print(f"{name}: {len(p99s)} s, median p99 {statistics.median(p99s):.0f} ms, worst {max(p99s):.0f}")


def main(timeline, *logs):
    with open(timeline, encoding="utf-8") as file:
        p99s = {datetime.fromisoformat(row["time"]).timestamp(): float(row["p99_ms"])
                for row in csv.DictReader(file) if row["phase"]}
    quiet = set(p99s)
    for log in map(Path, logs):
        timed = [(begin, end) for begin, end in collections(log) if end > min(p99s) and begin < max(p99s) + 1]
        seconds = {second for second in p99s if any(begin < second + 1 and end > second for begin, end in timed)}
        quiet -= seconds
        longest = max((end - begin for begin, end in timed), default=0)
        show(f"{log.stem}, {len(timed)} collections of up to {longest:.2f} s", [p99s[second] for second in seconds])
    show("none collects", [p99s[second] for second in quiet])


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
