"""Sends each type through asyncpg, which uses binary forms and looks up array types in pg_type."""
import asyncio
import datetime
import uuid
from decimal import Decimal

import asyncpg

SAMPLES = {
    "bool": [True],
    "int2": [-32768],
    "int8": [2**63 - 1],
    "float4": [0.1],
    "float8": [-1e300],
    "numeric": [Decimal(text) for text in ("0.00", "-12345.678900", "0.00001", "1E+20", "NaN")],
    "varchar": ["Größe"],
    "bytea": [b"\0\xff"],
    "date": [datetime.date(1999, 12, 31)],
    "time": [datetime.time(1, 2, 3, 4)],
    "timestamp": [datetime.datetime(1969, 1, 2, 3, 4, 5, 6)],
    "timestamptz": [datetime.datetime(2024, 1, 2, tzinfo=datetime.timezone.utc)],
    "interval": [datetime.timedelta(days=-3, microseconds=7)],
    "uuid": [uuid.UUID(int=2**127 + 5)],
    "jsonb": ['{"b":1,"a":[]}'],
}


async def main():
    connection = await asyncpg.connect(server_settings={"timezone": "UTC"})
    for name, values in SAMPLES.items():
        for value in values:
            print(await connection.fetchrow(f"SELECT $1::{name} AS v, $1::{name}::text AS t", value))
        print(await connection.fetchval(f"SELECT $1::{name}[]", values + [None]))
    print(await connection.fetchval("SELECT ROW(1, 'a'::text, NULL::date)"))
    await connection.close()


asyncio.run(main())
