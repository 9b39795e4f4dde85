"""Short statements, most of which run in batches, while rights, definitions and engines change and nodes fail.

A proxy loses its statistics when it restarts, so those are judged in a calm spell after the faults.
"""
import time
from collections import Counter

import changes
import faults
import keyed
import ledger
import row_histories
from record import Entry, now, of_kind
from run_state import Run, Step
from verdicts import Plant, Verdicts

CLIENTS = 36
CALM_SECONDS = 10
ROLES = ["engine-a", "engine-b", "engine-a", "engine-b", "catalog", "catalog", "proxy", "controller"]
FLIPPED = keyed.QUALIFIED + ledger.TABLES
# It names the engine that should run it, so that the statistics tell the two apart.
WATCH = "SELECT id AS on_{} FROM watched WHERE id = $1"

MOSTLY_BATCHED = "Most statements ran in batches"
COUNTED = "The statistics have each role's calls and rows"
READ_ON_OWNER = "After a flip, reads run on the new engine"
FENCED = "Each commit has the engine and epoch of the flip before it"


def play(run: Run) -> None:
    run.cluster.create()
    admin = run.session()
    for workload in (keyed, changes, ledger):
        workload.create(admin)
    admin.must(f"CREATE USER watcher PASSWORD '{keyed.PASSWORD}'; CREATE TABLE watched (id int PRIMARY KEY); "
               "INSERT INTO watched VALUES (1); GRANT SELECT ON watched TO watcher")
    clients = [keyed.Client(run, number).step for number in range(CLIENTS)]
    others = [changes.Changer(run, CLIENTS).step, *ledger.writers(run, 4, pause=0.02, bulk=0), batch_counter(run)]
    flips = faults.flips(run, FLIPPED, pause=0.25, forced=0.1)

    run.play_for(run.seconds, [*clients, *others, flips, watcher(run), faults.strikes(run, ROLES)])
    run.play_for(3, [*clients, *others])
    admin.must("SELECT pg_stat_statements_reset()")
    start = now()
    run.play_for(CALM_SECONDS, [*clients, *others, flips, watcher(run)])
    run.record.note(
        "statistics", start,
        by_role=admin.must("SELECT rolname, left(query, 9), sum(calls), sum(rows) FROM pg_stat_statements "
                           "JOIN pg_roles ON oid = userid WHERE query ~ 'earlier| / ' GROUP BY 1, 2"),
        by_engine=admin.must("SELECT query, engine, calls FROM turntable.statements WHERE role = 'watcher'"))
    for schema, table in (name.split(".") for name in keyed.QUALIFIED):
        run.record.note("history", commits=admin.must("SELECT operation, engine, epoch FROM turntable.commits WHERE table_schema = $1 "
                                                      "AND table_name = $2 ORDER BY position, version", schema, table))
    keyed.read_all(admin)
    run.record.note("ledger", state=ledger.read(admin))


def batch_counter(run: Run) -> Step:
    def count() -> None:
        time.sleep(1)
        for proxy in run.cluster.names("proxy"):
            pid = run.cluster.pid(proxy)
            counts = {name: value for name, value in run.cluster.metrics(proxy).items() if "batched_statements" in name}
            run.record.note("counters", pid=pid, counts=counts)

    return count


def watcher(run: Run) -> Step:
    """Flips a table that no one else uses, and reads it at once on each proxy."""
    random, admin = run.random("watcher"), run.session()
    readers = [run.session(number, "prepared", user="watcher", password=keyed.PASSWORD, options="-cturntable.result_cache=off")
               for number in range(2)]

    def watch() -> None:
        time.sleep(0.2)
        engine = random.choice("ab")
        admin.must(f"ALTER TABLE watched SET ENGINE {engine}")
        for reader in readers * random.randint(2, 6):
            if reader.connect():
                reader.ask("watch", WATCH.format(engine), 1, engine=engine)

    return watch


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    for part in (row_histories, changes, ledger):
        part.judge(entries, verdicts)
    judge_share(entries, verdicts)
    judge_statistics(entries, verdicts)
    for history in of_kind(entries, "history"):
        for before, commit in zip(history["commits"], history["commits"][1:]):
            verdicts.require(FENCED, int(commit[2]) > int(before[2]) if commit[0] == "route" else commit[1:] == before[1:], before, commit)


def judge_share(entries: list[Entry], verdicts: Verdicts) -> None:
    newest = {entry["pid"]: entry["counts"] for entry in of_kind(entries, "counters") if entry["pid"] and entry["counts"]}
    totals = sum(map(Counter, newest.values()), Counter())
    batched = totals.pop("batched_statements_total", 0)
    reasons = {name.split('"')[1]: int(count) for name, count in totals.most_common()}
    verdicts.require(MOSTLY_BATCHED, batched > totals.total(), batched, reasons)
    verdicts.figures.append(f"{batched:.0f} statements ran in batches ({batched / max(1, batched + totals.total()):.0%}); the others: {reasons}")


def judge_statistics(entries: list[Entry], verdicts: Verdicts) -> None:
    statistics = of_kind(entries, "statistics")[0]
    answered = [entry for entry in entries if entry.start > statistics.start and not entry.error]
    sent = Counter((entry["settings"]["role"], entry.kind) for entry in of_kind(answered, *keyed.STATEMENTS))
    calls, rows = Counter(), Counter()
    for role, beginning, its_calls, its_rows in statistics["by_role"]:
        kind = "write" if beginning.startswith("UPDATE") else "read" if beginning == "SELECT id" else "division"
        if role in keyed.ROLES:
            calls[role, kind] += int(its_calls)
            rows[role, kind] += int(its_rows)
    for line in sent | calls:
        verdicts.require(COUNTED, sent[line] == calls[line] == rows[line], line, f"{sent[line]} sent, {calls[line]} calls, {rows[line]} rows")
    watched = Counter((WATCH.format(entry["engine"]), entry["engine"]) for entry in of_kind(answered, "watch"))
    verdicts.require(READ_ON_OWNER, watched and watched == {(query, engine): int(count) for query, engine, count in statistics["by_engine"]},
                     watched, statistics["by_engine"])


def batch_nothing(entries: list[Entry]) -> None:
    for entry in of_kind(entries, "counters"):
        entry.facts["counts"] = {**entry["counts"], "batched_statements_total": 0}


def count_a_statement_twice(entries: list[Entry]) -> None:
    statistics = of_kind(entries, "statistics")[0]
    statistics.facts["by_role"] = [*statistics["by_role"], [keyed.ROLES[0], "UPDATE it", "1", "1"]]


def read_on_the_old_engine(entries: list[Entry]) -> None:
    watch = of_kind(entries, "watch")[-1]
    watch.facts["engine"] = "a" if watch["engine"] == "b" else "b"


def commit_on_the_old_engine(entries: list[Entry]) -> None:
    history = of_kind(entries, "history")[0]
    history.facts["commits"] = [*history["commits"], ["update", *history["commits"][0][1:]]]


PLANTS: list[Plant] = [
    *row_histories.PLANTS, *changes.PLANTS, *ledger.PLANTS, (MOSTLY_BATCHED, batch_nothing), (COUNTED, count_a_statement_twice),
    (READ_ON_OWNER, read_on_the_old_engine), (FENCED, commit_on_the_old_engine)]
