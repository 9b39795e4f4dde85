"""The measurements of warehouse.sh, on the cluster that the PG* variables name."""

import math
import os
import re
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import duckdb

WORK = Path(sys.argv[1])
RUNS = int(os.environ.get("RUNS", "3"))
os.environ["PGOPTIONS"] = "-c turntable.result_cache=off -c client_min_messages=error"


def psql(script, server=""):
    command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-d", server]
    return subprocess.run(command, input=script, text=True, stdout=subprocess.PIPE, check=True).stdout


def psql_seconds(setup, statements, server=""):
    output = psql("\n".join([setup, r"\timing on", *statements]), server)
    return [float(ms) / 1000 for ms in re.findall(r"^Time: ([0-9.]+)", output, re.MULTILINE)]


def open_duckdb(path):
    duck = duckdb.connect(path, config={"autoinstall_known_extensions": False})
    return duck.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET integer_division = true")


def duck_seconds(duck, statement):
    start = time.perf_counter()
    rows = duck.execute(statement).fetchall()
    return time.perf_counter() - start, rows


def load(suite):
    folder = WORK / suite
    schema = (folder / "schema.sql").read_text()
    tables = re.findall(r"CREATE TABLE (\w+)", schema)
    path = f"SET search_path = {suite};\n"
    psql(f"CREATE SCHEMA {suite}; {path} {schema}")
    copy = r"\copy {0} FROM PROGRAM 'cat $(ls -v {1}/{0}.*.tbl)' (DELIMITER '|', NULL '')"
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda table: psql(path + copy.format(table, folder)), tables))
    duck = open_duckdb(folder / "duck.db")
    duck.execute(re.sub(r",\s*PRIMARY KEY \([^)]*\)| PRIMARY KEY", "", schema))
    for table in tables:
        duck.execute(f"COPY {table} FROM '{folder}/{table}.*.tbl' (DELIMITER '|', HEADER false, AUTO_DETECT false)")
    for file in folder.glob("*.tbl"):
        file.unlink()


def same(text, value):
    """DuckDB computes averages and quotients as floats."""
    if not isinstance(value, float | Decimal) or text == "":
        return text == ("" if value is None else str(value))
    return math.isclose(float(text), float(value), rel_tol=1e-9)


def same_rows(texts, rows):
    """Rows that tie may come in any order."""
    exact = [i for i, column in enumerate(zip(*rows, strict=True)) if any(type(each) in (str, int) for each in column)]

    def in_order(some):
        return sorted(some, key=lambda row: ["" if row[i] is None else str(row[i]) for i in exact])

    pairs = zip(in_order(texts), in_order(rows), strict=False)
    return len(texts) == len(rows) and all(all(map(same, ours, theirs)) for ours, theirs in pairs)


def queries(suite, engine):
    folder = WORK / suite
    duck = open_duckdb(folder / "duck.db")
    setup = f"SET search_path = {suite}; SET turntable.engine = {engine}; SET statement_timeout = '120s';"
    times, different, failed = {}, [], []
    for number in os.environ.get("QUERIES", "").split() or sorted(file.stem[1:] for file in folder.glob("q??.sql")):
        query = (folder / f"q{number}.sql").read_text()
        try:
            theirs, rows = min((duck_seconds(duck, query) for _ in range(RUNS)), key=lambda run: run[0])
            times[number] = min(psql_seconds(setup, [rf"\o {folder}/answer", query] * RUNS)), theirs
        except (duckdb.Error, subprocess.CalledProcessError) as error:
            failed.append(f"{number} on {'DuckDB' if isinstance(error, duckdb.Error) else engine}")
            continue
        if not same_rows([line.split("|") for line in (folder / "answer").read_text().splitlines()], rows):
            different.append(number)
    ours, theirs = (statistics.geometric_mean(column) for column in zip(*times.values(), strict=True))
    worst = sorted(times.items(), key=lambda item: item[1][1] / item[1][0])[: int(os.environ.get("WORST", "5"))]
    print(
        f"{suite} on {engine}: geometric mean of {len(times)} {1000 * ours:.0f} ms, DuckDB {1000 * theirs:.0f},",
        f"{ours / theirs:.2f}x; worst",
        *(f"q{number} {1000 * own:.0f}/{1000 * peer:.0f}" for number, (own, peer) in worst),
        f"; differ {different}; failed {failed}",
    )


def writes(rows, postgres):
    file = WORK / "rows.csv"
    (WORK / "writes.db").unlink(missing_ok=True)
    duck = open_duckdb(WORK / "writes.db")
    source = """SELECT g AS id, g % 100000 AS account, g % 99991 * 0.01 AS amount, 'note ' || g % 5000 AS note,
        DATE '2024-01-01' + (g % 700)::int AS day, g % 3 = 0 AS settled FROM generate_series(1, {}, {}) AS s (g)"""
    duck.execute(f"COPY ({source.format(rows, 1)}) TO '{file}' (HEADER false)")
    create = """DROP TABLE IF EXISTS entries; CREATE TABLE entries
        (id bigint PRIMARY KEY, account int, amount numeric(15, 2), note text, day date, settled boolean);"""
    # Each changes one row in eleven or twelve, and adds some.
    upserted, merged = (source.format(int(rows) * step // 10, step) for step in (11, 12))
    steps = {
        "COPY in": f"COPY entries FROM '{file}' (FORMAT csv, HEADER false)",
        "COPY out": f"COPY entries TO '{file}.out' (FORMAT csv)",
        "upsert": f"INSERT INTO entries {upserted} ON CONFLICT (id) DO UPDATE SET amount = entries.amount + excluded.amount;",
        "MERGE": f"""MERGE INTO entries e USING ({merged}) s ON e.id = s.id
            WHEN MATCHED THEN UPDATE SET amount = e.amount + s.amount
            WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.account, s.amount, s.note, s.day, s.settled);""",
    }
    script = [step.replace("COPY", r"\copy") for step in steps.values()]
    seconds = [psql_seconds(create, script, server) for server in ("", postgres)]
    duck.execute(create)
    seconds.append([duck_seconds(duck, step)[0] for step in steps.values()])
    totals = "SELECT count(*) || ' ' || sum(amount) FROM entries"
    agree = psql(totals).strip() == psql(totals, postgres).strip() == duck.execute(totals).fetchone()[0]
    figures = (f"{name} {a:.2f}/{b:.2f}/{c:.2f}," for name, a, b, c in zip(steps, *seconds, strict=True))
    print("seconds of Turntable/PostgreSQL/DuckDB:", *figures, f"totals agree: {agree}")
    for each in WORK.glob("rows.csv*"):
        each.unlink()


def short_p99(seconds):
    scripts = {"look-up": "SELECT * FROM shorts", "write": "UPDATE shorts SET v = v + 1"}
    for name, text in scripts.items():
        (WORK / name).write_text(f"\\set id random(1, 100000)\n{text} WHERE id = :id;\n")
    command = f"pgbench -n -M prepared -f look-up -f write -c 16 -R 1000 -T {seconds} -l --log-prefix waits"
    subprocess.run(command.split(), cwd=WORK, check=True, stdout=subprocess.DEVNULL)
    waits = [[] for _ in scripts]
    for log in WORK.glob("waits.*"):
        for _, _, micros, script, *_ in map(str.split, log.read_text().splitlines()):
            waits[int(script)].append(int(micros) / 1000)
        log.unlink()
    return "/".join(f"{statistics.quantiles(each, n=100)[-1]:.1f}" for each in waits)


def beside(seconds):
    psql("""DROP TABLE IF EXISTS shorts; CREATE TABLE shorts (id int PRIMARY KEY, v int);
        INSERT INTO shorts SELECT generate_series(1, 100000), 0""")
    short_p99(seconds)
    alone = short_p99(seconds)
    command = ["pgbench", "-n", "-c4", f"-T{seconds}", *(f"-f{file}" for file in WORK.glob("tpch/q??.sql"))]
    variables = os.environ | {"PGOPTIONS": os.environ["PGOPTIONS"] + " -c search_path=tpch"}
    with subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, text=True) as heavy:
        busy = short_p99(seconds)
        done = re.search(r"actually processed: (\d+)", heavy.communicate()[0])[1]
    print(f"p99 of look-ups/writes in ms: alone {alone}, beside {done} heavy queries {busy}")


{"load": load, "queries": queries, "writes": writes, "beside": beside}[sys.argv[2]](*sys.argv[3:])
