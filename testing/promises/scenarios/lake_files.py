"""Adopted tables are written, rewritten and dropped while clean-up runs and nodes fail. Others have a file spoiled."""
import hashlib
import itertools
import time
from dataclasses import dataclass
from pathlib import Path

import pyarrow.parquet as pq
from pyarrow import fs

import faults
import lake
from record import Entry, of_kind
from run_state import Run, Step
from verdicts import Plant, Verdicts

# What is done to a table after its take-over. None changes its digest.
CHANGES = {"updated": "UPDATE {} SET part = part + 1", "rewritten": "ALTER TABLE {} ADD PRIMARY KEY (id)", "dropped": "DROP TABLE {}"}
SPOILS = ("deleted", "truncated", "replaced")
BAD_FILE = ("58030", "XX001")
IDS = range(1, lake.Writer.BATCH + 1)

UNTOUCHED = "Each file of the lake is at the end as it was first seen"
CLEANED = "Clean-up has deleted files of the cluster's own meanwhile"
ALL_OR_ERROR = "A read has all rows, or an error that names a spoiled file"
NOTICED = "With empty caches, both engines and `turntable check` name each spoiled file"


@dataclass
class Source:
    table: str
    fate: str
    store: fs.FileSystem
    folder: str

    def files(self) -> list[str]:
        return sorted(file.path for file in self.store.get_file_info(fs.FileSelector(self.folder, recursive=True)) if file.is_file)

    def hashes(self) -> dict[str, str]:
        return {path: hashlib.sha256(self.store.open_input_stream(path).read()).hexdigest() for path in self.files()}

    def spoil(self, path: str) -> None:
        if self.fate == "deleted":
            return self.store.delete_file(path)
        with self.store.open_input_file(path) as file:
            content, rows = file.read(), pq.read_table(file)
        with self.store.open_output_stream(path) as file:
            if self.fate == "truncated":
                file.write(content[:len(content) // 2])
            else:
                pq.write_table(lake.rows(rows["id"].to_pylist(), factor=2).cast(rows.schema), file)


def in_catalog(source: lake.Lake, writer: lake.Writer, fate: str) -> Source:
    return Source(writer.name, fate, source.s3, writer.table.location().removeprefix("s3://"))


def in_folder(run: Run, fate: str) -> Source:
    folder = run.folder / "folders" / fate
    folder.mkdir(parents=True)
    for part in range(3):
        pq.write_table(lake.rows(IDS[part::3]), folder / f"{part}.parquet")
    run.cluster.command("adopt", "--location", f"file://{folder}", "--as", f"lake.{fate}_folder")
    return Source(f"lake.{fate}_folder", fate, fs.LocalFileSystem(), str(folder))


def play(run: Run) -> None:
    cluster, record = run.cluster, run.record
    cluster.create()
    cluster.command("blob", "retention", 1)
    source, session, random = lake.Lake(run), run.session(), run.random("spoils")
    writer = lake.Writer(source, "followed")
    sources = [in_catalog(source, lake.Writer(source, fate), fate) for fate in (*CHANGES, *SPOILS)]
    source.adopt()
    sources += [in_folder(run, fate) for fate in (*CHANGES, *SPOILS)]
    spoiled = [each for each in sources if each.fate in SPOILS]
    sound = [in_catalog(source, writer, "followed"), *(each for each in sources if each not in spoiled)]

    def take_stock() -> None:
        own = {path.name for path in cluster.directory.glob("data/blob-*/objects/**/*") if path.is_file()}
        record.note("stock", lake={path: sha for each in sound for path, sha in each.hashes().items()}, own=sorted(own))

    take_stock()
    cluster.command("adopt", "--take-over", "--tables", ",".join(each.table for each in sources))
    for each in sound[1:]:
        session.must(CHANGES[each.fate].format(each.table))
    tables = [each.table for each in sources if each.fate != "dropped"]
    # A controller counts the retention from its start, so it is spared.
    with run.repeating([lambda: (time.sleep(2), writer.commit()), *(reader(run, number, tables) for number in range(4)),
                        faults.strikes(run, lake.ROLES[:-1]), faults.flips(run, tables, pause=0.5, forced=0.3)]):
        for each in random.sample(spoiled, len(spoiled)):
            time.sleep(run.seconds / (len(spoiled) + 1))
            path = random.choice([path for path in each.files() if path.endswith(".parquet")])
            record.note("spoil", table=each.table, file=Path(path).name)
            each.spoil(path)
            if each.fate == "replaced":
                take_stock()
        time.sleep(run.seconds / (len(spoiled) + 1))
    take_stock()
    engines = cluster.names("engine-a") + cluster.names("engine-b")
    cluster.end(engines)
    cluster.start(engines)
    for each, engine in itertools.product(spoiled, "ab"):
        session.must(f"ALTER TABLE {each.table} SET ENGINE {engine} FORCE")
        lake.read(session, each.table, "cold read")
    record.note("check", said=cluster.command("check", check=False))


def reader(run: Run, number: int, tables: list[str]) -> Step:
    session, random = run.session(number), run.random(number)
    return lambda: (time.sleep(0.05), lake.read(session, random.choice(tables)))


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    *stocks, last = of_kind(entries, "stock")
    for path, sha in {pair for stock in stocks for pair in stock["lake"].items()}:
        verdicts.require(UNTOUCHED, last["lake"].get(path) == sha, path)
    cleaned = {name for stock in stocks for name in stock["own"]} - set(last["own"])
    verdicts.require(CLEANED, cleaned, "it needs a run of about two minutes")
    spoils = {spoil["table"]: spoil for spoil in of_kind(entries, "spoil")}

    def names_its_file(read: Entry) -> bool:
        spoil = spoils.get(read["table"])
        return bool(spoil and spoil.start < read.end and read.error in BAD_FILE and spoil["file"] in read["message"])

    reads = of_kind(entries, "read")
    lake.judge_errors([entry for entry in of_kind(entries, "read", "flip") if not names_its_file(entry)], verdicts)
    for read in reads:
        if not read.error or read.error in BAD_FILE:
            verdicts.require(ALL_OR_ERROR, read["rows"] == lake.digest(IDS) or names_its_file(read), read)
    check = of_kind(entries, "check")[0]
    for read in of_kind(entries, "cold read"):
        verdicts.require(NOTICED, names_its_file(read) and spoils[read["table"]]["file"] in check["said"], read, check)
    verdicts.figures.append(f"{sum(map(names_its_file, reads))} of {len(reads)} reads met a spoiled file, "
                            f"and clean-up deleted {len(cleaned)} files")


def deleted_file(entries: list[Entry]) -> None:
    last = of_kind(entries, "stock")[-1]
    last.facts["lake"] = {path: sha for path, sha in last["lake"].items() if "dropped" not in path}


def no_clean_up(entries: list[Entry]) -> None:
    for stock in of_kind(entries, "stock"):
        stock.facts["own"] = []


def fewer_rows(entries: list[Entry]) -> None:
    lake.last_answered(entries, "read").facts["rows"] = lake.digest(IDS[::3])


def unnoticed_file(entries: list[Entry]) -> None:
    of_kind(entries, "cold read")[0].error = None


PLANTS: list[Plant] = [(UNTOUCHED, deleted_file), (CLEANED, no_clean_up), (ALL_OR_ERROR, fewer_rows), (NOTICED, unnoticed_file),
                       (lake.ONLY_FAULTS, lake.internal_error)]
