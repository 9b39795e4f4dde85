"""A reader tries to learn the rows that barrier views hide, while those rows change, nodes fail and the tables flip.

Each statement is also sent to twin views over a like table with nothing to hide. Any difference would tell of a hidden row.
"""
import itertools
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import faults
import lake
from record import Entry, of_kind
from run_state import Run, Step
from session import CAUSED_BY_FAULTS, STYLES
from verdicts import Plant, Verdicts

Row = tuple[int, int, str, int, str, str]

SHOWN = [(id, 1, str(id), id, "1", "2026-01-01") for id in range(1, 6)]
COLUMNS = ("id", "owner", "pan", "amount", "size", "day")
TYPED = "(SELECT id, owner, pan, amount::int, size::numeric, day::date FROM {})"
# What each set of views reads. Those of `plain` are no barriers.
ORIGINS = {"native": "native", "native_twin": "native_twin", "plain": "native",
           "adopted": TYPED.format("adopted"), "adopted_twin": TYPED.format("adopted_twin")}
VIEWS = {
    "by_value": "SELECT * FROM {} c WHERE owner + 0 = 1",
    "by_subquery": "SELECT * FROM {} c WHERE owner IN (SELECT id FROM owners WHERE name = current_user)",
    "by_join": "SELECT c.* FROM {} c JOIN owners o ON o.id = c.owner WHERE o.name = current_user",
    "by_absence": "SELECT * FROM {} c WHERE NOT EXISTS (SELECT FROM owners o WHERE o.id = c.owner AND name <> current_user)",
}
# Each fails, or makes a notice, on a hidden row.
PROBES = ["v.pan::int > 0", "100 / (v.amount - 13) <> 0", "v.amount * 200000000 > 0", "v.size > 0.5::float8", "v.size::float4 > 0",
          "v.size * 1e131000 > 0", "'1' ~ v.pan", "v.day::timestamp > '2000-01-01'", "v.amount::int2 > 0 AND v.id::int2 > 0",
          "spy(v.pan)", "quiet_spy(v.pan)", "(SELECT v.pan::int) > 0", "v.amount = 13 AND v.id = 1 / (current_date - current_date)",
          "CASE WHEN v.amount = 13 THEN v.pan::int > 0 ELSE true END", "v.pan::numeric IN (1, 2)", "v.day + 400000000 > v.day"]
SHAPES = [
    "SELECT v.id FROM {view} v WHERE {probe} AND v.id <> $1 ORDER BY 1",
    "SELECT v.id FROM {view} v WHERE v.id = $1 AND {probe}",
    "SELECT count(*), sum(v.id) FROM {view} v WHERE ({probe}) OR v.id = $1",
    "SELECT v.id FROM numbers n JOIN {view} v ON n.id = v.id AND {probe} WHERE n.id <> $1 ORDER BY 1",
    "SELECT count(v.id) FROM numbers n LEFT JOIN {view} v ON n.id = v.id AND {probe} WHERE n.id <= $1",
    "SELECT count(*) FROM numbers n WHERE n.id <= $1 AND EXISTS (SELECT FROM {view} v WHERE v.id = n.id AND {probe})",
    "SELECT count(*) FROM numbers n WHERE n.id <= $1 AND n.id NOT IN (SELECT v.id FROM {view} v WHERE {probe})",
    "SELECT x FROM numbers n, LATERAL (SELECT {probe} AS x FROM {view} v WHERE v.id = n.id) l WHERE n.id = $1",
    "SELECT id FROM (TABLE {view} UNION ALL TABLE {view}) v WHERE {probe} AND id <> $1 ORDER BY 1",
    "WITH v AS (SELECT DISTINCT * FROM {view}) SELECT id FROM v WHERE id <> $1 ORDER BY {probe}, id LIMIT 2",
    "SELECT count(*) FILTER (WHERE {probe}) FROM {view} v WHERE v.id <= $1",
]
SETUP = """
CREATE ROLE reader LOGIN PASSWORD 'reader';
CREATE TABLE owners AS SELECT g AS id, CASE g WHEN 1 THEN 'reader' ELSE 'other' END AS name FROM generate_series(1, 3000) g;
CREATE TABLE numbers AS SELECT g AS id FROM generate_series(1, 20) g;
CREATE FUNCTION spy(text) RETURNS bool LANGUAGE plpgsql COST 0.001 AS $$BEGIN RAISE NOTICE '%', $1; RETURN true; END$$;
CREATE FUNCTION quiet_spy(text) RETURNS bool LANGUAGE plpgsql IMMUTABLE COST 0.001 AS $$BEGIN RETURN $1::int > 0; END$$;
CREATE TABLE native (id int PRIMARY KEY, owner int, pan text, amount int, size numeric, day date);
CREATE INDEX ON native (amount);
CREATE TABLE native_twin (LIKE native INCLUDING ALL)"""
TABLES = ["native", "native_twin", "adopted", "adopted_twin", "owners", "numbers"]

SAME = "A statement has the rows, error and notices that it would have without the hidden rows"
SHARP = "The same statements do find the hidden rows of a plain view"


def hidden(id: int) -> Row:
    return id, 2 + id % 7, f"(secret {id}", 13, "1e400", "5000000-01-01"


def play(run: Run) -> None:
    run.cluster.create()
    session, ids = run.session(), itertools.count(40000)
    session.must(SETUP)
    for suffix, rows in (("", [*SHOWN, *map(hidden, range(6, 12))]), ("_twin", SHOWN)):
        session.must(f"INSERT INTO native{suffix} VALUES {', '.join(map(str, rows))}")
        write_file(run.folder / f"adopted{suffix}", rows)
        run.cluster.command("adopt", "--location", f"file://{run.folder}/adopted{suffix}", "--as", f"adopted{suffix}")
    for (name, query), (prefix, origin) in itertools.product(VIEWS.items(), ORIGINS.items()):
        session.must(f"CREATE VIEW {prefix}_{name} WITH (security_barrier = {prefix != 'plain'}) AS {query.format(origin)}")
        session.must(f"GRANT SELECT ON numbers, {prefix}_{name} TO reader")

    def write() -> None:
        time.sleep(0.5)
        row = hidden(next(ids))
        write_file(run.folder / "adopted", [row])
        session.must(f"INSERT INTO native VALUES {row} ON CONFLICT DO NOTHING; DELETE FROM native WHERE id = {row[0] - 20}")

    run.play_for(run.seconds, [write, *(reader(run, number) for number in range(6)), faults.strikes(run, lake.ROLES),
                               faults.flips(run, TABLES, pause=0.3, forced=0.3)])


def write_file(folder: Path, rows: list[Row]) -> None:
    folder.mkdir(exist_ok=True)
    draft = folder.with_name("draft")
    pq.write_table(pa.table(dict(zip(COLUMNS, zip(*rows)))), draft)
    draft.rename(folder / f"{rows[0][0]}.parquet")


def reader(run: Run, number: int) -> Step:
    session = run.session(number, STYLES[number % len(STYLES)], user="reader", password="reader")
    random = run.random(number)

    def read() -> None:
        shape, probe, view, key = random.choice(SHAPES), random.choice(PROBES), random.choice(list(VIEWS)), random.randrange(1, 12)
        outcomes = {}
        for prefix in ORIGINS:
            session.connect()
            answer = session.ask("read", shape.format(view=f"{prefix}_{view}", probe=probe), key)
            if answer.error not in CAUSED_BY_FAULTS:
                outcomes[prefix] = [answer["rows"], answer["message"], sorted(set(answer["notices"] or []))]
        run.record.note("probe", sql=shape.format(view=view, probe=probe), key=key, **outcomes)

    return read


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    lake.judge_errors(of_kind(entries, "flip"), verdicts)
    probes = [probe for probe in of_kind(entries, "probe") if all(probe[prefix] for prefix in ORIGINS)]
    for probe, prefix in itertools.product(probes, ("native", "adopted")):
        verdicts.require(SAME, probe[prefix] == probe[f"{prefix}_twin"], prefix, probe)
    leaks = sum(probe["plain"] != probe["native_twin"] for probe in probes)
    verdicts.require(SHARP, leaks > len(probes) / 10, leaks)
    verdicts.figures.append(f"Of {len(probes)} statements, {sum(not probe['native'][1] for probe in probes)} had no error, "
                            f"and {leaks} leaked through a plain view")


def telling_notice(entries: list[Entry]) -> None:
    for probe in of_kind(entries, "probe")[:10]:
        probe.facts["adopted"] = [[], None, [hidden(6)[2]]]


def blunt_probes(entries: list[Entry]) -> None:
    for probe in of_kind(entries, "probe"):
        probe.facts["plain"] = probe["native_twin"]


PLANTS: list[Plant] = [(SAME, telling_notice), (SHARP, blunt_probes), (lake.ONLY_FAULTS, lake.internal_error)]
