"""A cluster on loopback, driven as an operator would: by the `turntable` command and by signals."""
import contextlib
import ipaddress
import json
import os
import shlex
import shutil
import signal
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from psycopg.conninfo import make_conninfo

HEAP_MB = {"catalog": 1024, "blob": 256, "engine-a": 640, "engine-b": 640, "proxy": 512, "controller": 384}
USUAL = {"catalog": 3, "blob": 3, "engine-a": 2, "engine-b": 2, "proxy": 2, "controller": 1}
SMALLEST = ["--catalogs=1", "--blobs=1", "--engines-a=1", "--engines-b=1", "--proxies=1", "--memory=3000"]
HOST = "127.0.0.1"


class CommandFailed(Exception):
    pass


class Cluster:
    def __init__(self, launcher: str, directory: Path, port: int) -> None:
        self.launcher, self.directory, self.port = launcher, directory, port
        self.nodes: dict[str, dict[str, Any]] = {}
        self.environment: dict[str, str] = {}

    def command(self, *words: object, check: bool = True, environment: dict[str, str] | None = None) -> str:
        done = subprocess.run(
            [self.launcher, *map(str, words), "--dir", self.directory], text=True, timeout=180, capture_output=True,
            stdin=subprocess.DEVNULL, env={**os.environ, **self.environment, **(environment or {})})
        if check and done.returncode:
            raise CommandFailed(f"turntable {words[0]}: {(done.stdout + done.stderr).strip()[-1500:]}")
        return done.stdout

    def create(self, sizes: dict[str, int] = USUAL, zones: int = 1) -> None:
        nodes = []
        for role, count in sizes.items():
            for number in range(1, count + 1):
                port = self.port + 3 + 3 * len(nodes)
                nodes.append({"name": f"{role}-{number}", "role": role, "host": HOST, "port": port, "http_port": port + 1,
                              "sql_port": port + 2 if role == "proxy" else 0, "memory_mb": HEAP_MB[role],
                              "zone": f"zone-{len(nodes) % zones + 1}"})
        description = self.directory.with_suffix(".json")
        description.write_text(json.dumps({"format": 1, "database": "turntable", "administrator": "admin", "nodes": nodes,
                                           "endpoint_port": self.port, "console_port": self.port + 1}))
        self.up("--description", description)

    def up(self, *options: object) -> None:
        self.command("up", "--detach", *options)
        self.nodes = {node["name"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]}
        words = shlex.split((self.directory / "env").read_text(), comments=True)
        self.environment = dict(word.split("=", 1) for word in words if word.startswith("PG"))

    def names(self, role: str | None = None, zone: str | None = None) -> list[str]:
        return [name for name, node in self.nodes.items() if role in (None, node["role"]) and zone in (None, node.get("zone"))]

    def leader(self) -> str:
        return next(name for name in self.names("catalog") if self.metrics(name).get("catalog_leader"))

    def login(self, proxy: str | None = None, **others: str) -> str:
        """The administrator's connection string. `others` replace or add parts of it."""
        node = self.nodes[proxy or self.names("proxy")[0]]
        parts = {"host": node["host"], "port": node["sql_port"], "user": self.environment["PGUSER"], "connect_timeout": 20,
                 "password": self.environment["PGPASSWORD"], "dbname": self.environment["PGDATABASE"], **others}
        if not ipaddress.ip_address(parts["host"]).is_loopback:
            raise ValueError(f"{parts['host']} is not on loopback")
        return make_conninfo(hostaddr=parts["host"], **parts)

    def metrics(self, name: str) -> dict[str, float]:
        """Without their prefix. A node that does not answer has none."""
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://{HOST}:{self.nodes[name]['http_port']}/metrics", timeout=2) as answer:
                pairs = [line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line.startswith("turntable_")]
        except OSError:
            return {}
        return {key.removeprefix("turntable_"): float(value) for key, value in pairs}

    def pid(self, name: str) -> int | None:
        """None unless that process is still this node, so that no signal reaches another program."""
        try:
            pid = int((self.directory / "run" / f"{name}.pid").read_text().split()[0])
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except (OSError, IndexError):
            return None
        return pid if name in words and str(self.directory) in words else None

    def send(self, names: list[str], number: signal.Signals) -> list[int]:
        pids = [pid for pid in map(self.pid, names) if pid]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def end(self, names: list[str], number: signal.Signals = signal.SIGKILL) -> None:
        deadline = time.monotonic() + 60
        for pid in self.send(names, number):
            # Its ports and locks are free only once its last thread has gone.
            with contextlib.suppress(OSError):
                while len(os.listdir(f"/proc/{pid}/task")) > 1:
                    if time.monotonic() > deadline:
                        raise CommandFailed(f"one of {names} outlived {number.name} by a minute")
                    time.sleep(0.02)

    def start(self, names: list[str]) -> None:
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(lambda name: self.command("node", "start", name), names))

    def destroy(self) -> None:
        """Leaves only the logs."""
        self.end([file.stem for file in self.directory.glob("run/*.pid")])
        shutil.rmtree(self.directory / "data", ignore_errors=True)
