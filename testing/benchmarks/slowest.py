#!/usr/bin/env python3
"""Usage: slowest.py WORK STEP
Says what the slowest short statements of a step of turntable.sh coincided with. Run that with

    TURNTABLE_JAVA_OPTIONS="-Xlog:async -Xlog:safepoint:file=$WORK/cluster/logs/%p.pauses:tm"
"""
import bisect
import csv
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

PAUSE = re.compile(r'\[(\d+)ms\] Safepoint "(\w+)".*Total: (\d+) ns')
# Statements that end this close together were probably held up by the same thing.
BURST_MICROS = 2_000


def read_pauses(work):
    """Each pause of each node, as (start, end, role, reason) in microseconds."""
    pauses = []
    for pid_file in (work / "cluster" / "logs").glob("*.pid"):
        role = pid_file.stem.rsplit("-", 1)[0]
        log = work / "cluster" / "logs" / (pid_file.read_text().strip() + ".pauses")
        for millis, reason, nanos in PAUSE.findall(log.read_text() if log.exists() else ""):
            end = int(millis) * 1000 + 500
            pauses.append((end - int(nanos) // 1000, end, role, reason))
    return sorted(pauses)


def cause(row, pauses, ends):
    due, wait = row["due"], row["wait"]
    if int(row["late_us"]) > wait / 3:
        return "generator"
    overlap, role = max(((min(end, due + wait) - max(start, due), role) for start, end, role, _ in pauses), default=(0, ""))
    if overlap > wait / 3:
        return "pause:" + role
    together = bisect.bisect(ends, due + wait + BURST_MICROS) - bisect.bisect(ends, due + wait - BURST_MICROS)
    return ("burst:" if together >= 3 else "alone:") + row["kind"].lower()


def shares(causes):
    return " ".join(f"{name} {100 * count // len(causes)}" for name, count in Counter(causes).most_common(6))


def describe(phase, rows, pauses):
    rows.sort(key=lambda row: -row["wait"])
    first, last = min(row["due"] for row in rows), max(row["due"] + row["wait"] for row in rows)
    pauses = [pause for pause in pauses if first <= pause[1] and pause[0] <= last]
    ends = sorted(row["due"] + row["wait"] for row in rows)
    causes = [cause(row, pauses, ends) for row in rows]
    print(phase, "% of slowest 1%:", shares(causes), "| of 0.1%:", shares(causes[: len(causes) // 10 + 1]))
    lengths = defaultdict(list)
    for start, end, role, _ in pauses:
        lengths[role].append((end - start) / 1000)
    print(" pauses n/worst ms:", " ".join(f"{role} {len(ms)}/{max(ms):.1f}" for role, ms in sorted(lengths.items())))


def main(work, step):
    phases = defaultdict(list)
    for row in csv.DictReader(open(work / f"{step}.slowest")):
        phases[row["phase"].split()[0]].append(row | {"due": int(row["due_us"]), "wait": int(row["wait_us"])})
    pauses = read_pauses(work)
    for phase, rows in phases.items():
        describe(phase, rows, pauses)
    seconds = [row for row in csv.DictReader(open(work / f"{step}.csv")) if row["phase"]]
    threes = [seconds[at : at + 3] for at in range(0, len(seconds), 3)]
    print(
        "each 3 s, median p99/worst:",
        *(
            f"{three[0]['phase'][0]}{median(float(row['p99_ms']) for row in three):.1f}/{max(float(row['worst_ms']) for row in three):.0f}"
            for three in threes
        ),
    )


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), sys.argv[2])
