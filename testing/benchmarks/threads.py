#!/usr/bin/env python3
"""Prints the cores that each kind of thread keeps busy in the nodes and the load generator.

Usage: threads.py CLUSTER_DIRECTORY SECONDS
"""
import collections
import pathlib
import re
import subprocess
import sys
import time

KINDS = {"jit": "C[12] Comp", "gc": "Z|G1|GC|VM Thread", "net": "net-", "pool": ".*work-|ForkJoin"}


def processes(cluster):
    for file in pathlib.Path(cluster).glob("run/*.pid"):
        yield file.stem.rsplit("-", 1)[0], file.read_text().strip()
    found = subprocess.run(["pgrep", "-s0", "-f", "Tools bench"], capture_output=True, text=True, check=False)
    for pid in found.stdout.split():
        yield "generator", pid


def nanos_by_thread(cluster):
    used = {}
    for role, pid in processes(cluster):
        for task in pathlib.Path("/proc", pid).glob("task/*"):
            try:
                name = (task / "comm").read_text()
                kind = next((kind for kind, start in KINDS.items() if re.match(start, name)), "other")
                used[role, kind, task] = int((task / "schedstat").read_text().split()[0])
            except OSError:
                pass  # The thread has ended.
    return used


def main(cluster, seconds):
    before = nanos_by_thread(cluster)
    time.sleep(seconds)
    cores = collections.defaultdict(collections.Counter)
    for (role, kind, task), nanos in nanos_by_thread(cluster).items():
        cores[role][kind] += (nanos - before.get((role, kind, task), 0)) / 1e9 / seconds
    print("; ".join(
        role + "".join(f" {kind} {busy:.1f}" for kind, busy in kinds.most_common() if busy >= 0.1)
        for role, kinds in sorted(cores.items()) if max(kinds.values()) >= 0.1))


main(sys.argv[1], float(sys.argv[2]))
