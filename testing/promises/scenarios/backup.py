"""A continuous backup under writes and faults. Then the cluster and its disks are lost, and the backup is restored to several times."""
import json
import re
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import faults
import ledger
from cluster import SMALLEST, USUAL, CommandFailed
from record import Entry, now, of_kind
from run_state import Run, Step
from session import Session
from verdicts import Plant, Verdicts

ROLES = ["controller", "controller", "catalog", "catalog", "blob", "engine-a", "engine-b", "proxy"]
COPIES_RESTORED = 8
LOSS_LIMIT_SECONDS = 10

RESTORES = "A time outside the reported gaps can be restored"
PREFIX = "A restore lacks no commit that ended before one of its own began"
ON_TIME = "A restore has the commits from over a second before its time, and none from over a second after"
AS_IT_WAS = "A restore equals what the cluster showed as of that time"
NOT_AHEAD = "The reported position and time can be restored"
LITTLE_LOST = f"With the cluster, at most the last {LOSS_LIMIT_SECONDS} seconds are lost"


def play(run: Run) -> None:
    cluster, destination, copies = run.cluster, run.folder / "backup", []
    cluster.create({**USUAL, "controller": 2})
    ledger.create(run.session())
    cluster.command("backup", destination, "--continuous")
    with run.repeating([*ledger.writers(run, 12, pause=0.02, bulk=0.005), faults.flips(run, ledger.TABLES, pause=1)]):
        start = now()
        run.play_for(run.seconds, [faults.strikes(run, ROLES), copier(run, destination, copies)])
        pasts = {moment: read_as_of(run.session(), moment) for moment in choose_times(run, start)}
        status = json.loads(cluster.command("backup", "--status", "--json", check=False))
        run.record.note("loss", status=status)
        # The controllers go first, so that they copy nothing more.
        cluster.end(sorted(cluster.names(), key=lambda name: not name.startswith("controller")))
        cluster.destroy()

    restore(run, destination, reported=status["position"])
    for moment, past in pasts.items():
        restore(run, destination, at=moment, past=past)
    for copy, position in run.random("copies").sample(copies, min(COPIES_RESTORED, len(copies))):
        restore(run, copy, starts=False, reported=position)
    subprocess.run(["rm", "-rf", *run.folder.glob("copy-*")], check=True)


def copier(run: Run, destination: Path, copies: list[tuple[Path, int]]) -> Step:
    """Keeps the destination as it is just after a controller has reported a new position."""

    def reported() -> int:
        return int(max(run.cluster.metrics(name).get("backup_position", 0) for name in run.cluster.names("controller")))

    def copy() -> None:
        time.sleep(2)
        folder, before = run.folder / f"copy-{len(copies)}", reported()
        position = next((position for _ in range(100) if (position := reported()) > before), 0)
        if position:
            folder.mkdir()
            parts = [destination / part for part in ("heads", "log", "bases", "catalogs", "objects", "continuous")]
            subprocess.run(["cp", "-al", *filter(Path.exists, parts), folder], check=True)
            copies.append((folder, position))

    return copy


def choose_times(run: Run, start: float) -> list[str]:
    """The very time of a commit, one soon after a controller or a catalog member was struck, and one at random."""
    random = run.random("times")
    commits = run.session().must("SELECT extract(epoch FROM committed_at) FROM turntable.commits "
                                 "WHERE table_name = 'book_0' AND committed_at > to_timestamp($1)", int(start) + 1)
    struck = [fault.start for fault in of_kind(run.record.entries, "fault") if fault["nodes"][0].startswith(("controller", "catalog"))]
    times = [float(random.choice(commits)[0]), random.choice(struck or [start]) + random.uniform(0, 1), random.uniform(start, now())]
    return [datetime.fromtimestamp(each, UTC).isoformat(timespec="milliseconds") for each in times]


def read_as_of(session: Session, moment: str) -> ledger.State:
    session.login += f" options=-cturntable.as_of={moment}"
    return ledger.read(session)


def restore(run: Run, source: Path, starts: bool = True, **facts: Any) -> None:
    with run.second_cluster(f"restored-{len(of_kind(run.record.entries, 'restore'))}") as restored:
        restored.environment = run.cluster.environment
        try:
            at = ["--at", facts["at"]] if "at" in facts else []
            output = restored.command("restore", source, "--port", restored.port, *SMALLEST, *at)
        except CommandFailed as refusal:
            facts["refusal"] = str(refusal)
        else:
            facts["position"] = int(re.findall(r"at position (\d+)", output)[0])
            if starts:
                restored.up()
                facts["state"] = ledger.read(Session(run.record, restored.login()))
    run.record.note("restore", **facts)


def seconds_of(moment: str) -> float:
    return datetime.fromisoformat(moment).timestamp()


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    ledger.judge_errors(entries, verdicts)
    loss = of_kind(entries, "loss")[0]
    gaps = [(seconds_of(gap["after"]), seconds_of(gap["before"])) for gap in loss["status"]["gaps"]]
    verdicts.figures.append(f"gaps: {loss['status']['gaps']}")
    for restored in of_kind(entries, "restore"):
        at = restored["at"] and seconds_of(restored["at"])
        in_gap = at and any(after < at < before for after, before in gaps)
        verdicts.require(RESTORES, in_gap or not restored["refusal"], restored["refusal"])
        if restored["position"] and not at:
            verdicts.require(NOT_AHEAD, restored["reported"] <= restored["position"], restored["reported"], restored["position"])
        if restored["state"] is not None:
            judge_state(entries, restored, loss, verdicts)


def judge_state(entries: list[Entry], restored: Entry, loss: Entry, verdicts: Verdicts) -> None:
    present, absent = ledger.split(entries, restored["state"], verdicts)
    newest = max(present, key=lambda commit: commit.start, default=Entry("nothing", 0, 0))
    oldest_absent = min(absent, key=lambda commit: commit.end, default=loss)
    verdicts.require(PREFIX, newest.start <= oldest_absent.end, newest, oldest_absent)
    if restored["at"]:
        at = seconds_of(restored["at"])
        verdicts.require(ON_TIME, oldest_absent.end >= at - 1 and newest.start <= at + 1, at, newest, oldest_absent)
        differences = restored["state"].items() ^ restored["past"].items()
        verdicts.require(AS_IT_WAS, not differences, restored["at"], differences)
        verdicts.figures.append(f"at {restored['at']}: {len(present)} commits; the newest began at {newest.start - at:+.3f} s, "
                                f"and the first that it lacks ended at {oldest_absent.end - at:+.3f} s")
    else:
        lost = max(0, loss.end - oldest_absent.end)
        verdicts.require(NOT_AHEAD, oldest_absent.end >= seconds_of(loss["status"]["last_time"]), loss, oldest_absent)
        verdicts.require(LITTLE_LOST, lost <= LOSS_LIMIT_SECONDS, lost)
        verdicts.figures.append(f"lost with the cluster: {len(absent)} of {len(present) + len(absent)} commits, the last {lost:.2f} s")


def restore_of(entries: list[Entry], to_a_time: bool) -> Entry:
    return next(each for each in of_kind(entries, "restore") if each["state"] and bool(each["at"]) == to_a_time)


def cut_at(entries: list[Entry], restored: Entry, moment: float) -> None:
    commits = [commit for commit in of_kind(entries, "commit") if not commit.error and commit.end < moment]
    restored.facts["state"] = {mark: count for commit in commits for mark, count in commit["marks"].items()}


def refuse_a_restore(entries: list[Entry]) -> None:
    restore_of(entries, True).facts["refusal"] = "planted"


def restore_too_little(entries: list[Entry]) -> None:
    restored = restore_of(entries, True)
    cut_at(entries, restored, seconds_of(restored["at"]) - 1.2)


def restore_too_much(entries: list[Entry]) -> None:
    restored = restore_of(entries, True)
    later = min(commit.end for commit in of_kind(entries, "commit") if not commit.error and commit.start > seconds_of(restored["at"]) + 1)
    cut_at(entries, restored, later + 0.001)


def restore_one_commit_too_few(entries: list[Entry]) -> None:
    restored = restore_of(entries, True)
    restored.facts["state"] = dict(list(restored["state"].items())[:-1])


def report_one_position_more(entries: list[Entry]) -> None:
    restored = restore_of(entries, False)
    restored.facts["reported"] = restored["position"] + 1


def stop_short_of_the_reported_time(entries: list[Entry]) -> None:
    cut_at(entries, restore_of(entries, False), seconds_of(of_kind(entries, "loss")[0]["status"]["last_time"]) - 0.2)


def lose_too_much(entries: list[Entry]) -> None:
    cut_at(entries, restore_of(entries, False), of_kind(entries, "loss")[0].end - LOSS_LIMIT_SECONDS - 5)


PLANTS: list[Plant] = [
    *ledger.PLANTS_IN_ANY_STATE, (RESTORES, refuse_a_restore), (PREFIX, ledger.lose_a_commit), (ON_TIME, restore_too_little),
    (ON_TIME, restore_too_much), (AS_IT_WAS, restore_one_commit_too_few), (NOT_AHEAD, report_one_position_more),
    (NOT_AHEAD, stop_short_of_the_reported_time), (LITTLE_LOST, lose_too_much)]
