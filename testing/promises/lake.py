"""Somebody else's lake on loopback: SeaweedFS serves S3 and an Iceberg REST catalog, and PyIceberg writes to it."""
import json
import os
import secrets
import subprocess
import time
from typing import Any

import pyarrow as pa
from pyarrow import fs
from pyiceberg.catalog.rest import RestCatalog

from cluster import HOST
from record import Entry, now
from run_state import PORTS_PER_CLUSTER, Run
from session import CAUSED_BY_FAULTS, Session
from verdicts import Verdicts

DIGEST = "SELECT count(*), sum(id), sum(id * amount), sum(length(note)) FROM {}"
ROLES = ["catalog", "blob", "engine-a", "engine-b", "proxy", "controller"]
BUCKET = "warehouse"

ONLY_FAULTS = "The only errors are those of faults"


def rows(ids: range | list[int], factor: int = 1) -> pa.Table:
    return pa.table({"id": ids, "part": [id % 3 for id in ids], "amount": [id % 97 * factor for id in ids],
                     "note": ["n" * (id % 5) for id in ids]})


def digest(ids: range | list[int]) -> list[list[str]]:
    """What DIGEST gives for `rows(ids)`."""
    return [[str(total) for total in (len(ids), sum(ids), sum(id * (id % 97) for id in ids), sum(id % 5 for id in ids))]]


class Lake:
    """It ends with the run. Each client gets an endpoint, a region and a key, or it would look for them elsewhere."""

    def __init__(self, run: Run) -> None:
        self.run, port = run, run.port + PORTS_PER_CLUSTER
        self.endpoint, self.url, secret = f"http://{HOST}:{port}", f"http://{HOST}:{port + 8}", secrets.token_hex()
        self.keys = {"TURNTABLE_LAKE_KEY_ID": "lake", "TURNTABLE_LAKE_SECRET": secret}
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        self._serve(port, secret)
        self.s3 = fs.S3FileSystem(endpoint_override=self.endpoint, region="us-east-1", access_key="lake", secret_key=secret)
        self.catalog = RestCatalog("lake", uri=self.url, **{
            "s3.endpoint": self.endpoint, "s3.region": "us-east-1", "s3.access-key-id": "lake", "s3.secret-access-key": secret})
        self.catalog.create_namespace("lake")

    def _serve(self, port: int, secret: str) -> None:
        folder = self.run.folder / "lake"
        folder.mkdir()
        identity = {"name": "lake", "credentials": [{"accessKey": "lake", "secretKey": secret}], "actions": ["Admin"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        ports = [f"-{part}.{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("port", "port.grpc")]
        server = subprocess.Popen(
            ["weed", "server", "-s3", f"-dir={folder}", f"-ip={HOST}", "-master.telemetry=false", "-master.peers=none",
             f"-s3.config={folder}/s3.json", "-volume.max=32",
             *(f"{option}={port + place}" for place, option in enumerate([*ports, "-s3.port.iceberg"]))],
            stdout=self.run.enter_context((folder / "log").open("w")), stderr=subprocess.STDOUT,
            env={**os.environ, "WEED_MASTER_VOLUME_GROWTH_COPY_1": "1"})
        self.run.callback(server.wait)
        self.run.callback(server.kill)
        deadline = now() + 60
        while "Iceberg" not in (folder / "log").read_text():
            if now() > deadline or server.poll() is not None:
                raise RuntimeError(f"SeaweedFS has not started: see {folder}/log")
            time.sleep(0.2)
        subprocess.run(["weed", "shell", f"-master={HOST}:{port + 2}.{port + 3}"], text=True, check=True, timeout=60,
                       input=f"s3tables.bucket -create -name {BUCKET} -account admin", capture_output=True)

    def adopt(self) -> None:
        self.run.cluster.command("adopt", "--catalog", self.url, "--s3-endpoint", self.endpoint, "--s3-region", "us-east-1",
                                 environment=self.keys)


class Writer:
    """The only writer of one table, which has a file for each partition of each append. It records what each commit leaves."""

    BATCH = 30

    def __init__(self, lake: Lake, name: str) -> None:
        self.name, self.record, self.random = f"lake.{name}", lake.run.record, lake.run.random(name)
        self.ids: list[int] = []
        self.table = lake.catalog.create_table(self.name, rows([0]).schema)
        self.table.update_spec().add_identity("part").commit()
        self.commit()

    def commit(self) -> None:
        """Some commits hold several snapshots. Each adds new rows, so that no two leave the same."""
        start, first = now(), max(self.ids, default=0) + 1
        added, gone = range(first, first + self.BATCH), []
        with self.table.transaction() as transaction:
            if len(self.ids) > 2 * self.BATCH and self.random.random() < 0.5:
                gone = self.ids[self.random.randrange(self.BATCH):][:self.random.randrange(1, 3 * self.BATCH)]
                transaction.delete(f"id >= {gone[0]} and id <= {gone[-1]}")
            transaction.append(rows(added))
        self.ids = [*(id for id in self.ids if id not in gone), *added]
        self.record.note("snapshot", start, table=self.name, rows=digest(self.ids))


def read(session: Session, table: str, kind: str = "read", **facts: Any) -> None:
    if session.connect():
        session.ask(kind, DIGEST.format(table), table=table, **facts)


def snapshots_of(entries: list[Entry], table: str) -> list[Entry]:
    return [entry for entry in entries if entry.kind == "snapshot" and entry["table"] == table]


def judge_errors(statements: list[Entry], verdicts: Verdicts) -> None:
    for statement in statements:
        verdicts.require(ONLY_FAULTS, statement.error in (None, *CAUSED_BY_FAULTS), statement)


def last_answered(entries: list[Entry], kind: str) -> Entry:
    return next(entry for entry in reversed(entries) if entry.kind == kind and not entry.error)


def internal_error(entries: list[Entry]) -> None:
    last_answered(entries, "flip").error = "XX000"
