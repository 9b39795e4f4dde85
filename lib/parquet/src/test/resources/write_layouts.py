"""Writes the same seeded rows in many layouts, with PyArrow and DuckDB, to the directory given."""
import datetime as dt
import decimal
import random
import sys
import uuid

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

folder = sys.argv[1]
draw = random.Random(1)
START = dt.datetime(1969, 6, 1)


def maybe(value):
    return None if draw.random() < 0.2 else value


def some(make):
    return maybe([make() for _ in range(draw.choice([0, 1, 1, 2, 5, 40 if draw.random() < 0.1 else 3]))])


def word():
    return maybe(draw.choice(["a", "žluť", 'q"\\', "", "\U0001f600", "\uffee"]))


def number():
    return maybe(draw.randrange(-99, 99))


def fee():
    return maybe({"kind": word(), "parts": some(number)})


FEE = pa.struct([("kind", pa.string()), ("parts", pa.list_(pa.int32()))])
COLUMNS = {
    "id": (pa.int64(), lambda i: i),
    "small": (pa.int16(), lambda i: maybe(i // 7 - 100)),
    "unsigned": (pa.uint32(), lambda i: maybe(2**31 + (i - 2000) * 1000)),
    "huge": (pa.uint64(), lambda i: maybe(i * 2**51)),
    "random": (pa.int64(), lambda i: maybe(draw.randrange(-(2**63), 2**63))),
    "gaps": (pa.int32(), lambda i: None if i // 900 % 2 else i),
    "amount": (pa.decimal128(12, 2), lambda i: maybe(decimal.Decimal(i - 2000) / 100)),
    "wide": (pa.decimal128(38, 0), lambda i: maybe(decimal.Decimal((i - 2000) ** 7))),
    "ratio": (pa.float64(), lambda i: maybe(float("nan") if i % 500 == 3 else i / 8 - 50)),
    "single": (pa.float32(), lambda i: maybe(i / 10)),
    "flag": (pa.bool_(), lambda i: maybe(i > 3000 or i % 3 == 0)),
    "word": (pa.string(), lambda i: word()),
    "note": (pa.string(), lambda i: maybe(f"{'ž' * 40}{i // 3:05}")),
    "day": (pa.date32(), lambda i: maybe(START.date() + dt.timedelta(i // 10))),
    "at": (pa.timestamp("us"), lambda i: maybe(START + dt.timedelta(0, i * 9000, i))),
    "milli": (pa.timestamp("ms"), lambda i: maybe(START + dt.timedelta(0, i * 9000))),
    "raw": (pa.binary(), lambda i: maybe((i * 13).to_bytes(2, "big"))),
    "key": (pa.uuid(), lambda i: maybe(uuid.UUID(int=i << 115).bytes)),
    "numbers": (pa.list_(pa.int64()), lambda i: some(number)),
    "words": (pa.list_(pa.string()), lambda i: some(word)),
    "grid": (pa.list_(pa.list_(pa.int32())), lambda i: some(lambda: some(number))),
    "fee": (FEE, lambda i: fee()),
    "fees": (pa.list_(FEE), lambda i: some(fee)),
    "tags": (pa.map_(pa.string(), FEE), lambda i: maybe([(f"k{k * 5}", fee()) for k in range(i % 4)])),
}
table = pa.table({name: pa.array([value(i) for i in range(5000)], kind) for name, (kind, value) in COLUMNS.items()})
table = table.cast(table.schema.set(0, pa.field("id", pa.int64(), nullable=False)))

small = {"row_group_size": 1777, "data_page_size": 400, "write_batch_size": 97, "write_page_index": True}
deltas = {name: "DELTA_BINARY_PACKED" for name in ("id", "small", "random", "gaps", "at", "numbers.list.element")} | {
    "wide": "DELTA_BYTE_ARRAY",
    "note": "DELTA_BYTE_ARRAY",
    "words.list.element": "DELTA_BYTE_ARRAY",
    "raw": "DELTA_LENGTH_BYTE_ARRAY",
    "ratio": "BYTE_STREAM_SPLIT",
    "single": "BYTE_STREAM_SPLIT",
    "flag": "RLE",
}
LAYOUTS = {
    "usual": {},
    "indexed": small,
    "plain": {"use_dictionary": False, "compression": "none", **small},
    "second": {"data_page_version": "2.0", "write_page_checksum": True, "compression": "zstd", **small},
    "deltas": {"use_dictionary": False, "column_encoding": deltas, "compression": "none", **small},
    "overflow": {"dictionary_pagesize_limit": 1000, "store_decimal_as_integer": True, **small},
    "unindexed": small | {"write_page_index": False, "use_compliant_nested_type": False},
    "blind": small | {"write_statistics": False},
}
for name, options in LAYOUTS.items():
    pq.write_table(table, f"{folder}/{name}.parquet", **options)
    pq.write_table(table.slice(0, 130), f"{folder}/{name}.short", **options)
duck = duckdb.connect(config={"autoinstall_known_extensions": False, "autoload_known_extensions": False})
for version in ("v1", "v2"):
    duck.sql(f"COPY (FROM '{folder}/usual.parquet') TO '{folder}/duck-{version}.parquet' (ROW_GROUP_SIZE 2048, PARQUET_VERSION {version})")
