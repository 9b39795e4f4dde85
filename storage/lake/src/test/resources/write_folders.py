"""PyArrow and DuckDB write the same rows as partitioned folders, into the directory given."""
import datetime as dt
import sys

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

folder = sys.argv[1]
ROWS = range(600)
REGIONS = ["a b+c", "x/y=z", "100%", "žluť", "007", None]
table = pa.table(
    {
        "id": pa.array(ROWS, pa.int32()),
        "tags": [[i, None] for i in ROWS],
        "day": [dt.date(1969, 12, 31) + dt.timedelta(i // 200) for i in ROWS],
        "shard": [None if i % 5 == 0 else i % 2 - 1 for i in ROWS],
        "region": [REGIONS[i % 6] for i in ROWS],
    }
)
pq.write_table(table, f"{folder}/answer")
pq.write_to_dataset(table, f"{folder}/arrow", partition_cols=["day", "shard", "region"])
duck = duckdb.connect(config={"autoinstall_known_extensions": False, "autoload_known_extensions": False})
for name, more in (("duck", ""), ("repeated", ", WRITE_PARTITION_COLUMNS")):
    duck.sql(f"COPY (FROM read_parquet('{folder}/answer')) TO '{folder}/{name}' (FORMAT parquet, PARTITION_BY (day, shard, region){more})")
