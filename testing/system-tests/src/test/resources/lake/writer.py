"""A lake's own writer, PyIceberg, on a REST catalog. It evaluates each line that it is given, and answers with a line."""
import datetime as dt
import decimal
import os
import sys
import threading
import uuid

url, endpoint, key_id, secret, scratch = (os.environ["LAKE_" + name] for name in ("CATALOG", "S3", "KEY_ID", "SECRET", "SCRATCH"))
assert url.startswith("http://127.0.0.1:") and endpoint.startswith("http://127.0.0.1:")
os.environ["PYICEBERG_HOME"] = scratch

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs
from pyiceberg import types
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog

s3 = {"endpoint": endpoint, "region": "us-east-1", "access-key-id": key_id, "secret-access-key": secret}
catalog = RestCatalog("lake", uri=url, **{f"s3.{name}": value for name, value in s3.items()})
local = SqlCatalog("local", uri=f"sqlite:///{scratch}/catalog.db", warehouse=f"file://{scratch}")
duck = duckdb.connect(config={"autoinstall_known_extensions": False})
COLUMNS = {
    "id": (pa.int32(), lambda i: i),
    "day": (pa.date32(), lambda i: dt.date(2026, 1, 1) + dt.timedelta(i // 1000)),
    "gross": (pa.decimal128(9, 2), lambda i: None if i % 17 == 0 else decimal.Decimal(i * 7 % 5000 - 300) / 100),
    "ratio": (pa.float64(), lambda i: i / 8),
    "flag": (pa.bool_(), lambda i: i % 3 == 0),
    "region": (pa.string(), lambda i: ["a b/c", "žluť", "100%", None][i % 4]),
    "key": (pa.string(), lambda i: str(uuid.UUID(int=i * 7919))),
    "tags": (pa.list_(pa.int64()), lambda i: [i, None, 3][: i % 4]),
    "fee": (pa.struct([("cents", pa.int32())]), lambda i: {"cents": i % 100}),
}


def payments(start, end):
    return pa.table({name: pa.array(map(value, range(start, end)), kind) for name, (kind, value) in COLUMNS.items()})


def table(name, within=catalog):
    return within.load_table(name)


def create(name, rows, partition=None, within=catalog):
    within.create_namespace_if_not_exists(name.rsplit(".", 1)[0])
    made = within.create_table(name, rows.schema)
    if partition:
        made.update_spec().add_identity(partition).commit()
    made.append(rows)
    return made.metadata_location


def put(path, rows, server=endpoint):
    """Makes a whole Parquet file appear at once, in S3 or below the scratch folder."""
    if path.startswith("s3://"):
        assert server.startswith("http://127.0.0.1:")
        store = fs.S3FileSystem(endpoint_override=server, region="us-east-1", access_key=key_id, secret_key=secret)
        pq.write_table(rows, path.removeprefix("s3://"), filesystem=store)
        return path
    path = os.path.join(scratch, path)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    pq.write_table(rows, f"{scratch}/part")
    os.rename(f"{scratch}/part", path)
    return "file://" + path


def append(name, rows, within=catalog):
    (changed := table(name, within)).append(rows)
    return changed.metadata_location


def head(name):
    return table(name).current_snapshot().snapshot_id


def answer(name, sql, within=catalog):
    """DuckDB's, as PostgreSQL prints it. The table is called t."""
    duck.register("t", table(name, within).scan().to_arrow())
    shown = {None: "NULL", True: "t", False: "f"}
    rows = duck.sql(sql).fetchall()
    return ";".join("|".join(shown[v] if v is None or isinstance(v, bool) else str(v) for v in row) for row in rows)


def batch(number):
    return pa.table({"batch": [number] * 10, "n": range(10)})


class Appender(threading.Thread):
    """Commits the batches 1, 2, 3 and so on."""

    def __init__(self, name):
        super().__init__(daemon=True)
        self.table, self.batches, self.stopping = table(name), 0, threading.Event()
        self.start()

    def run(self):
        while not self.stopping.wait(0.2):
            self.table.append(batch(self.batches + 1))
            self.batches += 1

    def stop(self):
        assert self.is_alive()
        self.stopping.set()
        self.join()
        return self.batches


for line in sys.stdin:
    try:
        result = eval(line)
    except Exception as error:
        result = f"error: {type(error).__name__}: {error}"
    print(str(result).replace("\n", " "), flush=True)
