"""PyIceberg writes tables into the directory given. Each gets NAME.metadata, and its own answer as NAME.answer."""
import datetime as dt
import decimal
import os
import random
import sys
import uuid

os.environ["PYICEBERG_HOME"] = folder = sys.argv[1]

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import transforms, types
from pyiceberg.catalog.sql import SqlCatalog

catalog = SqlCatalog("local", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
catalog.create_namespace("lake")
draw = random.Random(1)
START = dt.datetime(1969, 12, 20)
FEE = pa.struct([("kind", pa.string()), ("cents", pa.int32())])
COLUMNS = {
    "id": (pa.int32(), lambda i: i),
    "gross": (pa.decimal128(9, 2), lambda i: decimal.Decimal(i * 7 - 300) / 100),
    "net": (pa.decimal128(9, 2), lambda i: decimal.Decimal(i) / 100),
    "ratio": (pa.float32(), lambda i: float("nan") if i % 50 == 1 else i / 10),
    "flag": (pa.bool_(), lambda i: i % 2 == 0),
    "region": (pa.string(), lambda i: draw.choice(["a b/c", "žluť", "100%", ""])),
    "note": (pa.string(), lambda i: f"a note that is longer than its bounds {i}"),
    "day": (pa.date32(), lambda i: START.date() + dt.timedelta(i // 60)),
    "clock": (pa.time64("us"), lambda i: dt.time(i % 24, 0, 0, i)),
    "local": (pa.timestamp("us"), lambda i: START + dt.timedelta(hours=i)),
    "at": (pa.timestamp("us", "UTC"), lambda i: START + dt.timedelta(hours=i)),
    "key": (pa.uuid(), lambda i: uuid.UUID(int=draw.getrandbits(128)).bytes),
    "raw": (pa.binary(), lambda i: i.to_bytes(2, "big")),
    "code": (pa.binary(2), lambda i: (i * 99).to_bytes(2, "big")),
    "tags": (pa.list_(pa.string()), lambda i: ["x", None, str(i)][: i % 4]),
    "fee": (FEE, lambda i: {"kind": "card", "cents": i}),
    "fees": (pa.map_(pa.string(), FEE), lambda i: [(f"k{k}", {"kind": None, "cents": k}) for k in range(i % 3)]),
}


def rows(start, end, *names):
    def column(name, kind, value):
        return pa.array([value(i) if name == "id" or draw.random() > 0.1 else None for i in range(start, end)], kind)

    return pa.table({name: column(name, *COLUMNS[name]) for name in names or COLUMNS})


def finish(name, table):
    with open(f"{folder}/{name}.metadata", "w") as out:
        out.write(table.metadata_location)
    pq.write_table(table.scan().to_arrow(), f"{folder}/{name}.answer")


for version in "12":
    table = catalog.create_table(f"lake.v{version}", rows(0, 0).schema, properties={"format-version": version})
    table.append(rows(0, 200))
    table.update_spec().add_identity("region").commit()
    table.append(rows(200, 400))
    table.update_spec().remove_field("region").add_field("day", transforms.IdentityTransform(), "on_day").commit()
    table.append(rows(400, 600))
    table.delete("id >= 150 and id < 170")
    table.update_schema().rename_column("gross", "swap").rename_column("fee.kind", "label").commit()
    table.update_schema().rename_column("net", "gross").delete_column("flag").commit()
    with table.update_schema() as change:
        change.rename_column("swap", "net")
        change.add_column("flag", types.StringType())
        change.add_column(("fee", "kind"), types.LongType())
        change.update_column("id", types.LongType())
        change.update_column("ratio", types.DoubleType())
        change.update_column("gross", types.DecimalType(30, 2))
    wide = {"id": [2**40], "gross": pa.array([10**25], pa.decimal128(30, 2)), "flag": ["new"]}
    # PyIceberg would read a NULL map of structs as an empty one.
    table.append(pa.table(wide | {"fees": pa.array([[]], COLUMNS["fees"][0]), "day": [START.date()], "region": ["new"]}))
    finish(f"v{version}", table)

# Files without field ids, which a name mapping explains.
plain = rows(0, 100, "id", "gross", "note", "tags", "fee")
pq.write_table(plain, f"{folder}/plain.parquet")
table = catalog.create_table("lake.mapped", plain.schema)
table.add_files([f"file://{folder}/plain.parquet"])
table.append(rows(100, 150, *plain.column_names))
table.update_schema().rename_column("note", "remark").rename_column("fee.cents", "amount").commit()
finish("mapped", table)

# Older files give a later column's default, and newer ones their own NULLs.
table = catalog.create_table("lake.defaults", rows(0, 0, "id", "fee").schema)
table.append(rows(0, 50, "id", "fee"))
with table.update_schema() as change:
    change.add_column("region", types.StringType(), default_value="eu")
    change.add_column("net", types.DecimalType(9, 2), default_value=decimal.Decimal("1.50"))
    change.add_column("day", types.DateType(), default_value="2020-02-29")
    change.add_column(("fee", "rate"), types.IntegerType(), default_value=3)
table.append(rows(50, 100, "id", "region", "net", "day"))
table.update_schema().add_column("tier", types.IntegerType(), required=True, default_value=7).commit()
finish("defaults", table)

coded = pa.table({"code": pa.array([b"\x02A"], pa.binary(2))})
table = catalog.create_table("lake.fixed", coded.schema)
table.update_spec().add_identity("code").commit()
table.append(coded)
finish("fixed", table)

finish("empty", catalog.create_table("lake.empty", plain.schema))
