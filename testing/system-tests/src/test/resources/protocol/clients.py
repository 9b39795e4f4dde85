"""Moves a table while one Python driver holds a prepared statement, a cursor and a transaction on it."""
import asyncio
import decimal
import io
import sys

ROWS = 30_000  # Enough that the cursor is still open on its engine at the flip.
DRIVER = sys.argv[1]
TABLE = f"moving_{DRIVER}"
CREATE = f"""CREATE TABLE {TABLE} (id int PRIMARY KEY, amount numeric(12,2), note text);
    INSERT INTO {TABLE} SELECT g, g / 4.0, repeat('x', 50) FROM generate_series(1, {ROWS}) g"""
SCAN = f"SELECT id, note FROM {TABLE} ORDER BY id"


def flip(engine):
    return f"ALTER TABLE {TABLE} SET ENGINE {engine}"


def check(actual, expected):
    assert actual == expected, f"expected {expected!r}, got {actual!r}"


def blocking(connect, amount_of, load):
    admin = connect()
    admin.autocommit = True
    admin.cursor().execute(CREATE)
    client = connect()
    for turn, engine in enumerate("ba", start=1):
        check(amount_of(client), decimal.Decimal("0.50") + turn - 1)
        client.cursor().execute(f"UPDATE {TABLE} SET amount = amount + %s WHERE id = %s", (1, 2))
        load(client, f"{ROWS + turn}\t\\N\tcopied\n")
        scan = client.cursor("scan")
        scan.execute(SCAN)
        ids = [row[0] for row in scan.fetchmany(10)]
        admin.cursor().execute(flip(engine))
        check(amount_of(client), decimal.Decimal("0.50") + turn)
        check(ids + [row[0] for row in scan.fetchall()], list(range(1, ROWS + turn + 1)))
        scan.close()
        client.commit()
    final = admin.cursor()
    final.execute(f"SELECT count(*), max(amount) FILTER (WHERE id = 2) FROM {TABLE}")
    check(final.fetchone(), (ROWS + 2, decimal.Decimal("2.50")))


def run_psycopg2():
    import psycopg2

    prepared = set()

    def amount_of(connection):
        cursor = connection.cursor()
        if connection not in prepared:
            cursor.execute(f"PREPARE amount AS SELECT amount FROM {TABLE} WHERE id = $1")
            prepared.add(connection)
        cursor.execute("EXECUTE amount (%s)", (2,))
        return cursor.fetchone()[0]

    blocking(lambda: psycopg2.connect(""), amount_of,
             lambda connection, text: connection.cursor().copy_from(io.StringIO(text), TABLE))


def run_psycopg():
    import psycopg

    def amount_of(connection):
        with connection.pipeline():
            query = f"SELECT amount FROM {TABLE} WHERE id = %s"
            return connection.execute(query, (2,), prepare=True, binary=True).fetchone()[0]

    def load(connection, text):
        with connection.cursor().copy(f"COPY {TABLE} FROM STDIN") as copy:
            copy.write(text)

    blocking(psycopg.connect, amount_of, load)


def run_sqlalchemy():
    import pandas
    import sqlalchemy

    engine = sqlalchemy.create_engine("postgresql+psycopg2://")
    admin = engine.connect().execution_options(isolation_level="AUTOCOMMIT")
    admin.exec_driver_sql(CREATE)
    table = sqlalchemy.Table(TABLE, sqlalchemy.MetaData(), autoload_with=engine)
    client = engine.connect()
    client.exec_driver_sql(f"PREPARE amount AS SELECT amount FROM {TABLE} WHERE id = $1")
    client.commit()
    for turn, to in enumerate("ba", start=1):
        with client.begin():
            client.execute(table.update().where(table.c.id == 2).values(amount=table.c.amount + 1))
            scan = table.select().order_by(table.c.id).execution_options(stream_results=True)
            frames = pandas.read_sql(scan, client, chunksize=1000)
            first = next(frames)
            admin.exec_driver_sql(flip(to))
            check(client.exec_driver_sql("EXECUTE amount (2)").scalar(), decimal.Decimal("0.50") + turn)
            check(list(pandas.concat([first, *frames]).id), list(range(1, ROWS + 1)))
    check(pandas.read_sql_table(TABLE, engine, index_col="id").amount[2], 2.5)


async def move_under_asyncpg():
    import asyncpg

    admin, client = await asyncpg.connect(), await asyncpg.connect()
    await admin.execute(CREATE)
    amount = await client.prepare(f"SELECT amount FROM {TABLE} WHERE id = ANY ($1::int[])")
    for turn, engine in enumerate("ba", start=1):
        async with client.transaction():
            await client.executemany(f"UPDATE {TABLE} SET amount = amount + $1 WHERE id = $2", [(0.5, 2)] * 2)
            await client.copy_records_to_table(TABLE, records=[(ROWS + turn, None, "copied")])
            scan = await client.cursor(SCAN)
            ids = [row["id"] for row in await scan.fetch(10)]
            await admin.execute(flip(engine))
            check(await amount.fetchval([2]), decimal.Decimal("0.50") + turn)
            check(ids + [row["id"] for row in await scan.fetch(2 * ROWS)], list(range(1, ROWS + turn + 1)))
    check(await admin.fetchval(f"SELECT amount FROM {TABLE} WHERE id = 2"), decimal.Decimal("2.50"))
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        for _ in range(2):  # A pool resets its connection between uses.
            check(await pool.fetchval(f"SELECT count(*) FROM {TABLE}"), ROWS + 2)


{"psycopg2": run_psycopg2, "psycopg": run_psycopg, "sqlalchemy": run_sqlalchemy,
 "asyncpg": lambda: asyncio.run(move_under_asyncpg())}[DRIVER]()
print("ok")
