#!/usr/bin/env python3
"""Usage: machines.py HOST:ZONE:KIND:GIGABYTES... >cluster.json

Describes a cluster for `turntable deploy`. A machine's KIND says which nodes it runs:
  proxy     a proxy
  engines   a node of each engine, since a move passes the load from one to the other
  catalog   a catalog member
  files     a blob node, and on the first two such machines a controller
  store     both of the last two
  relay     a relay
KIND may also list roles, as in proxy+engine-a+engine-b. They share the machine evenly, with no room for a restart.
"""

import collections
import json
import sys

# Each role's heap, as a share of the machine. Over half stays free for the successors that a restart starts.
KINDS = {
    "proxy": {"proxy": 0.25},
    "engines": {"engine-a": 0.22, "engine-b": 0.22},
    "catalog": {"catalog": 0.3},
    "files": {"blob": 0.15, "controller": 0.25},
    "store": {"catalog": 0.2, "blob": 0.08, "controller": 0.17},
    "relay": {"relay": 0.3},
}
SHARED_HEAPS = 0.65
CONTROLLERS = 2
SQL_PORT = 6432


def roles_of(kind):
    if kind in KINDS:
        return KINDS[kind].items()
    roles = kind.split("+")
    return [(role, SHARED_HEAPS / len(roles)) for role in roles]


def nodes_of(machines):
    numbers = collections.Counter()
    for machine in machines:
        host, zone, kind, gigabytes = machine.split(":")
        for place, (role, share) in enumerate(roles_of(kind)):
            numbers[role] += 1
            if role == "controller" and numbers[role] > CONTROLLERS:
                continue
            node = {"name": f"{role}-{numbers[role]}", "role": role, "host": host, "zone": zone}
            node |= {"port": 7000 + place, "http_port": 9100 + place, "memory_mb": int(share * 1024 * int(gigabytes))}
            yield node | ({"sql_port": SQL_PORT} if role == "proxy" else {})


def main(machines):
    nodes = list(nodes_of(machines))
    cluster = {"format": 1, "database": "ledger", "administrator": "admin", "console_port": 8080}
    # Each generator's machine runs a load balancer of its own.
    cluster |= {"endpoint_host": "localhost", "endpoint_port": SQL_PORT, "nodes": nodes}
    json.dump(cluster, sys.stdout, indent=1)


if __name__ == "__main__":
    if len(sys.argv) < 2 or any(machine.count(":") != 3 for machine in sys.argv[1:]):
        sys.exit(__doc__)
    main(sys.argv[1:])
