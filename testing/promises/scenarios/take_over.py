"""Tables are taken over while nodes fail. Their writers still commit, with pauses about as long as a take-over's wait."""
import threading
import time

import faults
import lake
from cluster import USUAL
from record import Entry, now, of_kind
from run_state import Run, Step
from verdicts import Plant, Verdicts

TABLES = 24
AT_ONCE = 8
QUIET_SECONDS = 3
ALARM_SECONDS = 10

COMPLETE = f"A take-over has a whole snapshot, with every commit up to {QUIET_SECONDS} seconds into its command"
REPORTED = f"A commit that it lacks is reported {ALARM_SECONDS} seconds after the faults"
NO_FALSE_ALARM = "A table that lacks none has no error"
OWN_ROWS = "From then on the table has that snapshot and its own writes, and nothing else"


def play(run: Run) -> None:
    cluster = run.cluster
    cluster.create({**USUAL, "controller": 2})
    source, session = lake.Lake(run), run.session()
    writers = [lake.Writer(source, f"t{number}") for number in range(TABLES)]
    source.adopt()
    waiting = list(writers)

    def writing(writer: lake.Writer) -> Step:
        """Half of the writers stop once they learn of the take-over, and the others commit once more."""
        spare_commits = threading.Semaphore(writer.random.randrange(2))

        def write() -> None:
            time.sleep(writer.random.uniform(0, 7 * QUIET_SECONDS))
            if writer in waiting[:AT_ONCE] or (writer not in waiting and spare_commits.acquire(blocking=False)):
                writer.commit()

        return write

    def take_over() -> None:
        if not (chosen := waiting[:AT_ONCE]):
            return time.sleep(1)
        start = now()
        said = cluster.command("adopt", "--take-over", "--tables", ",".join(writer.name for writer in chosen), check=False)
        run.record.note("command", start, said=said)
        taken = states()
        for writer in (writer for writer in chosen if taken[writer.name][0] == "taken over"):
            run.record.note("take-over", start, table=writer.name, rows=session.must(lake.DIGEST.format(writer.name)))
            waiting.remove(writer)
            session.must(f"UPDATE {writer.name} SET part = -1 WHERE id % 2 = 0")

    def states() -> dict[str, list[str]]:
        return {f"lake.{name}": rest for name, *rest in session.must("SELECT table_name, state, error FROM turntable.adopted")}

    run.play_for(run.seconds, [*map(writing, writers), take_over, faults.strikes(run, lake.ROLES),
                               faults.flips(run, [writer.name for writer in writers], pause=0.2, forced=0.3)])
    time.sleep(ALARM_SECONDS)
    for table, (state, alarm) in states().items():
        if state == "taken over":
            run.record.note("last", table=table, alarm=alarm, rows=session.must(lake.DIGEST.format(table)),
                            unwritten=session.must(f"SELECT id FROM {table} WHERE (part = -1) <> (id % 2 = 0)"))


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    lake.judge_errors(of_kind(entries, "flip"), verdicts)
    lasts = {last["table"]: last for last in of_kind(entries, "last")}
    for taken in of_kind(entries, "take-over"):
        snapshots, last = lake.snapshots_of(entries, taken["table"]), lasts[taken["table"]]
        due = sum(snapshot.end < taken.start + QUIET_SECONDS for snapshot in snapshots)
        verdicts.require(COMPLETE, taken["rows"] in [snapshot["rows"] for snapshot in snapshots[due - 1:]], taken, *snapshots)
        if taken["rows"] == snapshots[-1]["rows"]:
            verdicts.require(NO_FALSE_ALARM, not last["alarm"], last)
        else:
            verdicts.require(REPORTED, "has changed since the take-over" in (last["alarm"] or ""), last, snapshots[-1])
        verdicts.require(OWN_ROWS, last["rows"] == taken["rows"] and not last["unwritten"], taken, last)
    refusals = sum(command["said"].count("stop the writers") for command in of_kind(entries, "command"))
    verdicts.figures.append(f"{len(lasts)} tables taken over, and {refusals} refusals for a writer")


def missed_commit(entries: list[Entry]) -> None:
    taken = of_kind(entries, "take-over")[0]
    entries.append(Entry("snapshot", taken.start - 1, taken.start, facts={"table": taken["table"], "rows": []}))
    for snapshot in lake.snapshots_of(entries, taken["table"]):
        snapshot.end = min(snapshot.end, taken.start)


def silence(entries: list[Entry]) -> None:
    next(last for last in of_kind(entries, "last") if last["alarm"]).facts["alarm"] = None


def false_alarm(entries: list[Entry]) -> None:
    next(last for last in of_kind(entries, "last") if not last["alarm"]).facts["alarm"] = "the source has changed"


def lost_update(entries: list[Entry]) -> None:
    of_kind(entries, "last")[0].facts["unwritten"] = [["2"]]


PLANTS: list[Plant] = [(COMPLETE, missed_commit), (REPORTED, silence), (NO_FALSE_ALARM, false_alarm), (OWN_ROWS, lost_update),
                       (lake.ONLY_FAULTS, lake.internal_error)]
