"""Clients read followed tables while an outside writer commits, nodes fail and the tables flip."""
import bisect
import itertools
import time

import faults
import lake
from cluster import USUAL
from record import Entry, of_kind
from run_state import Run, Step
from verdicts import Plant, Verdicts

CATCH_UP_SECONDS = 10

WHOLE = "A read shows the source as one of its commits had left it by then"
FORWARD = "No read shows an older snapshot than one that ended before it"
HELD = "A repeatable read stays on its snapshot"
CAUGHT_UP = f"A table has the last snapshot {CATCH_UP_SECONDS} seconds after the faults, on both engines"


def play(run: Run) -> None:
    run.cluster.create({**USUAL, "controller": 2})
    source = lake.Lake(run)
    writers = [lake.Writer(source, name) for name in ("first", "second")]
    tables = [writer.name for writer in writers]
    source.adopt()
    run.cluster.command("blob", "retention", 1)

    def writing(writer: lake.Writer) -> Step:
        return lambda: (time.sleep(writer.random.uniform(0, 0.6)), writer.commit())

    run.play_for(run.seconds, [*map(writing, writers), *(reader(run, number, tables) for number in range(6)),
                               faults.strikes(run, lake.ROLES), faults.flips(run, tables, pause=0.5, forced=0.3)])
    time.sleep(CATCH_UP_SECONDS)
    session = run.session()
    for table, engine in itertools.product(tables, "ab"):
        session.must(f"ALTER TABLE {table} SET ENGINE {engine}")
        run.record.note("last", table=table, rows=session.must(lake.DIGEST.format(table)))


def reader(run: Run, number: int, tables: list[str]) -> Step:
    session, random = run.session(number), run.random(number)

    def read() -> None:
        time.sleep(random.uniform(0, 0.05))
        table = random.choice(tables)
        if number % 3:
            lake.read(session, table)
        elif session.connect() and not session.ask("begin", "BEGIN ISOLATION LEVEL REPEATABLE READ").error:
            # Its snapshot is taken by its first query.
            first = session.ask("read", lake.DIGEST.format(table), table=table)
            if not first.error:
                time.sleep(random.uniform(0, 1.5))
                session.ask("reread", lake.DIGEST.format(table), table=table, first=first["rows"])
            session.ask("end", "ROLLBACK")

    return read


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    lake.judge_errors(of_kind(entries, "read", "reread", "flip"), verdicts)
    for table in sorted({entry["table"] for entry in of_kind(entries, "snapshot")}):
        answered = [entry for entry in entries if entry["table"] == table and not entry.error]
        snapshots = of_kind(answered, "snapshot")
        numbers = {str(snapshot["rows"]): number for number, snapshot in enumerate(snapshots)}
        reads = sorted(of_kind(answered, "read"), key=lambda read: read.end)
        shown = [numbers.get(str(read["rows"]), -1) for read in reads]
        newest = [-1, *itertools.accumulate(shown, max)]
        for read, number in zip(reads, shown):
            verdicts.require(WHOLE, number >= 0 and snapshots[number].start < read.end, read)
            least = newest[bisect.bisect_left(reads, read.start, key=lambda earlier: earlier.end)]
            verdicts.require(FORWARD, number >= least, read, f"snapshot {number} after {least}")
        for reread in of_kind(answered, "reread"):
            verdicts.require(HELD, reread["rows"] == reread["first"], reread)
        for last in of_kind(answered, "last"):
            verdicts.require(CAUGHT_UP, last["rows"] == snapshots[-1]["rows"], last, snapshots[-1])
        verdicts.figures.append(f"{table}: {len(reads)} reads showed {len(set(shown))} of {len(snapshots)} snapshots")


def show_first_snapshot(entries: list[Entry], kind: str) -> None:
    entry = lake.last_answered(entries, kind)
    entry.facts["rows"] = lake.snapshots_of(entries, entry["table"])[0]["rows"]


def part_of_a_snapshot(entries: list[Entry]) -> None:
    lake.last_answered(entries, "read").facts["rows"] = lake.digest(range(3, lake.Writer.BATCH + 1, 3))


def step_back(entries: list[Entry]) -> None:
    show_first_snapshot(entries, "read")


def moving_transaction(entries: list[Entry]) -> None:
    show_first_snapshot(entries, "reread")


def table_left_behind(entries: list[Entry]) -> None:
    show_first_snapshot(entries, "last")


PLANTS: list[Plant] = [(WHOLE, part_of_a_snapshot), (FORWARD, step_back), (HELD, moving_transaction),
                       (CAUGHT_UP, table_left_behind), (lake.ONLY_FAULTS, lake.internal_error)]
