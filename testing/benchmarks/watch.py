#!/usr/bin/env python3
"""Says what the machine and each kind of thread did during the longest waits of a run.

Usage: watch.py record WORK       samples ten times a second into WORK/watch, until it is ended
       watch.py explain WORK STEP prints each phase's cores, and then what had risen while its slowest read waited

Figures are seconds for each second, so a thread's plain name stands for cores. To count the times that the JVMs gave up compiled code, run with

    JAVA_TOOL_OPTIONS="-Xlog:async -Xlog:deoptimization=debug:file=$WORK/%p.traps:tm"
"""
import csv
import json
import os
import re
import sys
import time
from collections import Counter
from itertools import groupby
from pathlib import Path

KINDS = {"jit": "C[12] Comp", "gc": "Z|G1|GC|VM Thread", "net": "net-|lane|arrivals", "long": "long-work", "pool": "work-|ForkJoin"}
PERIOD = 0.1
TICKS = os.sysconf("SC_CLK_TCK")


def processes(work):
    for file in work.glob("*/run/*.pid"):
        yield re.sub(r"ngine|atalog|roxy|troller|-", "", file.stem), file.read_text().strip()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if re.search(f"Tools.bench.*{re.escape(str(work))}", (process / "cmdline").read_text()):
                yield "gen", process.name
        except OSError:
            pass  # It has ended.


class Thread:
    def __init__(self, node, task):
        name = (task / "comm").read_text()
        kind = next((kind for kind, start in KINDS.items() if re.match(start, name)), re.split(r"[\W\d]", name)[0][:6])
        self.name, self.task = f"{node}.{kind}", task
        self.times = os.open(task / "schedstat", os.O_RDONLY)
        self.state = os.open(task / "stat", os.O_RDONLY) if kind == "net" else None
        self.last = None

    def add_to(self, sample):
        ran, queued, _ = os.pread(self.times, 99, 0).split()
        now = {"": int(ran) / 1e9, ":queued": int(queued) / 1e9}
        if self.state is not None:
            fields = os.pread(self.state, 999, 0).rsplit(b") ", 1)[1].split()
            now |= {":10kFaults": int(fields[7]) / 1e4, ":kernel": int(fields[12]) / TICKS}
            if fields[0] != b"R":
                where = (self.task / "wchan").read_text()
                if fields[0] == b"D" or "futex" in where and not self.name.startswith("gen"):
                    sample[f"{self.name}:{where[:14]}"] += PERIOD
        for key, before in (self.last or {}).items():
            sample[self.name + key] += now[key] - before
        self.last = now

    def close(self):
        os.close(self.times)
        if self.state is not None:
            os.close(self.state)


def machine():
    ticks = [int(field) / TICKS for field in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    counts = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return {"idle": ticks[3], "iowait": ticks[4], "kernel": ticks[2], "stolen": ticks[7],
            "heapGB": int(counts["nr_shmem"]) / 2**18, "written100MB": int(counts["pgpgout"]) / 1e5}


def record(work):
    threads, logs, before, listed = {}, {}, machine(), 0
    with open(work / "watch", "w", buffering=1) as out:
        while True:
            asleep = time.time()
            time.sleep(PERIOD)
            now, at = machine(), time.time()
            sample = Counter({key: now[key] - before[key] for key in now} | {"overslept": at - asleep - PERIOD})
            before = now
            tasks = dict.fromkeys(threads)
            if at > listed + 2:
                listed = at
                for node, pid in processes(work):
                    tasks |= dict.fromkeys(Path("/proc", pid).glob("task/*"), node)
                    if (node, pid) not in logs and (work / f"{pid}.traps").exists():
                        logs[node, pid] = open(work / f"{pid}.traps")
            for (node, _), log in logs.items():
                sample[f"{node}:100Traps"] += log.read().count("\n") / 100
            for task, node in tasks.items():
                try:
                    if task not in threads:
                        threads[task] = Thread(node, task)
                    threads[task].add_to(sample)
                except OSError:
                    if task in threads:
                        threads.pop(task).close()
            print(json.dumps([at, {key: round(value, 4) for key, value in sample.items() if value > 1e-4}]), file=out)


def rates(samples, start, end):
    """For each second, over the samples that cover those microseconds."""
    total, seconds = Counter(), 0
    for (since, _), (until, sample) in zip(samples, samples[1:]):
        if until > start / 1e6 and since < end / 1e6:
            total.update(sample)
            seconds += until - since
    return Counter({key: value / seconds for key, value in total.items()})


def largest(figures, count):
    return " ".join(f"{key} {value:.1f}" for key, value in figures.most_common(count))


def explain(work, step):
    samples = [json.loads(line) for line in open(work / "watch") if line.endswith("\n")]
    for phase, rows in groupby(csv.DictReader(open(work / f"{step}.slowest")), lambda row: row["phase"]):
        rows = list(rows)
        first, last = (end(int(row["due_us"]) for row in rows) for end in (min, max))
        usual = rates(samples, first, last)
        by_role = Counter()
        for key, value in usual.items():
            by_role[re.sub(r"\d+\.", ".", key)] += value if ":" not in key or key.endswith("net:queued") else 0
        print(f"{phase.split()[0]}:", largest(by_role, 18))
        # A write may only have waited for a row.
        worst = max(rows, key=lambda row: (row["kind"] == "READ", int(row["wait_us"])))
        due, wait, late = (int(worst[name]) for name in ("due_us", "wait_us", "late_us"))
        excess = rates(samples, due, due + wait) - rates(samples, due - 6e6, due - 1e6)
        print(f" {wait // 1000} ms, late {late // 1000}, at {(due - first) / 1e6:.0f} s:", largest(excess, 9))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", folder]:
            record(Path(folder))
        case ["explain", folder, name]:
            explain(Path(folder), name)
        case _:
            sys.exit(__doc__)
