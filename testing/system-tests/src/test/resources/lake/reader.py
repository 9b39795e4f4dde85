"""Answers each line of its input with one line: `digest TABLE`, or a Python expression."""
import sys

import pyarrow as pa
import pyarrow.compute as pc
from pyiceberg.catalog import load_catalog

catalog = load_catalog("turntable")


def digest(name):
    table = catalog.load_table(name).scan().to_arrow()
    weights = pa.array(table["id"].to_numpy() % 97 + 1)
    parts = [str(table.num_rows)]
    for name, column in zip(table.column_names, table.columns):
        is_text = column.type in (pa.string(), pa.large_string())
        numbers = (pc.utf8_length(column) if is_text else column).cast(pa.decimal128(24, 2))
        hundredths = pc.multiply(numbers, pa.scalar(100, pa.decimal128(3, 0))).cast(pa.int64())
        parts.append(f"{name}={pc.sum(pc.multiply(hundredths, weights)).as_py() or 0}")
    return "|".join(parts)


def rows(table, where="true"):
    table = catalog.load_table(table) if isinstance(table, str) else table
    found = table.scan(row_filter=where).to_arrow().sort_by("id").to_pylist()
    return ";".join("|".join(map(str, row.values())) for row in found)


for line in sys.stdin:
    try:
        answer = digest(line.split()[1]) if line.startswith("digest ") else eval(line)
    except Exception as error:
        answer = f"error: {type(error).__name__}: {error}"
    print(str(answer).replace("\n", " "), flush=True)
