"""Writes the same rows in each way that PyArrow and DuckDB can, to the directory given."""
import datetime as dt
import decimal
import sys
import uuid

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = range(1, 5001)
START = dt.datetime(1960, 1, 1)


def column(kind, value):
    return pa.array([None if i % 7 == 0 else value(i) for i in ROWS], kind)


table = pa.table(
    {
        "id": pa.array(ROWS, pa.int32()),
        "big": column(pa.int64(), lambda i: (-1) ** i * i**5),
        "amount": column(pa.decimal128(12, 2), lambda i: decimal.Decimal(i - 2000) / 100),
        "wide": column(pa.decimal128(38, 4), lambda i: decimal.Decimal(-(i**7))),
        "ratio": column(pa.float64(), lambda i: i / 8),
        "flag": column(pa.bool_(), lambda i: i % 3 == 0),
        "note": column(pa.string(), lambda i: f"žluť {i // 10}"),
        "day": column(pa.date32(), lambda i: START.date() + dt.timedelta(i)),
        "at": column(pa.timestamp("us", "UTC"), lambda i: START + dt.timedelta(i, 0, i)),
        "raw": column(pa.binary(), lambda i: i.to_bytes(4, "big")),
        "key": column(pa.uuid(), lambda i: uuid.UUID(int=i).bytes),
    }
)
table = table.cast(table.schema.set(0, pa.field("id", pa.int32(), nullable=False)))

deltas = {
    "id": "DELTA_BINARY_PACKED",
    "big": "DELTA_BINARY_PACKED",
    "wide": "DELTA_BYTE_ARRAY",
    "note": "DELTA_BYTE_ARRAY",
    "raw": "DELTA_LENGTH_BYTE_ARRAY",
    "ratio": "BYTE_STREAM_SPLIT",
    "day": "BYTE_STREAM_SPLIT",
    "amount": "BYTE_STREAM_SPLIT",
    "flag": "RLE",
}
small = {"row_group_size": 1777, "data_page_size": 500, "write_batch_size": 300}
ways = {codec: {"compression": codec} for codec in ("none", "snappy", "gzip", "zstd", "brotli", "lz4")} | {
    "second": {"data_page_version": "2.0", "write_page_checksum": True, **small},
    "deltas": {"use_dictionary": False, "column_encoding": deltas, **small},
    "overflow": {"dictionary_pagesize_limit": 1000, "store_decimal_as_integer": True, **small},
    "int96": {"use_deprecated_int96_timestamps": True},
}
for name, options in ways.items():
    pq.write_table(table, f"{sys.argv[1]}/arrow-{name}.parquet", **options)
duckdb.sql(f"COPY (FROM '{sys.argv[1]}/arrow-none.parquet') TO '{sys.argv[1]}/duck.parquet'")
pq.write_table(table.slice(0, 0), f"{sys.argv[1]}/empty")
ids = [*range(200_000), 5]
large = pa.table({"id": ids, "note": [f"{i:0100}" for i in ids]})
pq.write_table(large, f"{sys.argv[1]}/large", compression="none")
first = table.slice(0, 100)
records = first.to_struct_array().combine_chunks()
pairs = pa.array(range(0, 101, 2), pa.int32())
nested = {
    "id": range(50),
    "amounts": pa.ListArray.from_arrays(pairs, first["amount"].combine_chunks()),
    "days": pa.ListArray.from_arrays(pairs, first["day"].combine_chunks()),
    "whole": records[:50],
    "several": pa.ListArray.from_arrays(pairs, records),
    "by_id": pa.MapArray.from_arrays(pairs, first["id"].combine_chunks(), first["note"].combine_chunks()),
}
pq.write_table(pa.table(nested), f"{sys.argv[1]}/nested")
