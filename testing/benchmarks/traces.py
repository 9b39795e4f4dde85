#!/usr/bin/env python3
"""Usage: traces.py WORK STEP [MS]
Says where the time of short statements went in a step of turntable.sh that ran with TRACE set.
For each phase and kind it gives the mean of each step in microseconds, for those that took MS or more in their
proxy (3 by default) and for the others that were logged.
"""
import csv
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

TRACE = re.compile(r"(\S+) .* session \d+ took ([\d.]+) ms in (\d+) round trips \| (.*?) \| (.*)")
NOT_SHORT = re.compile(r"count\(|sum\(|pg_|information_schema|turntable\.", re.IGNORECASE)
SHOWN_STEPS = 13


def kind_of(trips, query):
    if NOT_SHORT.search(query):
        return None
    return "transfer" if trips > 1 else "read" if query.startswith("SELECT") else "write"


def short_name(step):
    node, activity = step.split(" ", 1)
    return node[0] + ":" + re.sub(r"^\w+\.|ueue for|(?<=work) in|log | wait", "", activity).replace(" ", "_")


def main(work, step, slow_ms):
    phases = {row["time"][:19]: row["phase"].split(" ")[0] for row in csv.DictReader(open(work / f"{step}.csv"))}
    counts, times = Counter(), defaultdict(Counter)
    for log in (work / "cluster" / "logs").glob("proxy-*.log"):
        for at, total, trips, steps, query in TRACE.findall(log.read_text()):
            phase = phases.get(at[:19])
            kind = kind_of(int(trips), query)
            if phase and kind:
                kind += "-after-flip" if "handOver" in steps else ""
                group = (phase, kind, "slow" if float(total) >= slow_ms else "rest")
                counts[group] += 1
                for each in steps.split(", "):
                    name, millis = each.rsplit(" ", 1)
                    times[group][short_name(name)] += float(millis)
    for group, count in sorted(counts.items()):
        steps = (f"{name} {1000 * millis / count:.0f}" for name, millis in times[group].most_common(SHOWN_STEPS))
        print(*group, f"{count} x {times[group].total() / count:.2f}:", *steps)


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    main(Path(sys.argv[1]), sys.argv[2], float(sys.argv[3]) if len(sys.argv) > 3 else 3)
