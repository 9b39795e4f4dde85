"""A catalog member (odd seeds) or a zone (even seeds) stays dead under load, and then each of the others restarts."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import faults
import ledger
from cluster import USUAL, Cluster
from record import Entry, now, of_kind
from run_state import Run
from verdicts import Plant, Verdicts

LIMIT_SECONDS = 10

SERVED_MEANWHILE = "The cluster serves without the dead"
SERVED_AGAIN = f"Every table takes commits within {LIMIT_SECONDS} seconds of a restart"


def play(run: Run) -> None:
    cluster, random = run.cluster, run.random("victims")
    cluster.create({**USUAL, "controller": 2}, zones=3)
    ledger.create(run.session())

    def struck_with(member: str) -> list[str]:
        return [member] if run.seed % 2 else cluster.names(zone=cluster.nodes[member]["zone"])

    with run.repeating([*ledger.writers(run, 12, pause=0.02, bulk=0.002), faults.flips(run, ledger.TABLES, pause=1)]):
        time.sleep(5)
        members = random.sample(cluster.names("catalog"), 3)
        dead = cluster.leader() if random.random() < 0.5 else members[0]
        start = now()
        cluster.end(struck_with(dead))
        time.sleep(run.seconds)
        run.record.note("fault", start, signal="SIGKILL", nodes=struck_with(dead), for_good=True)
        members.remove(dead)
        for member, number in zip(members, random.sample([signal.SIGKILL, signal.SIGTERM], 2)):
            start = now()
            cluster.end(struck_with(member), number)
            runs_at = restart(cluster, struck_with(member))
            run.record.note("fault", start, signal=number.name, nodes=struck_with(member), runs_at=runs_at)
            time.sleep(max(5, runs_at + LIMIT_SECONDS + 3 - now()))
    run.record.note("ledger", state=ledger.read(run.session()))


def restart(cluster: Cluster, names: list[str]) -> float:
    """Returns when the last process came to be, which is before its JVM has started."""
    with ThreadPoolExecutor(1) as pool:
        starting = pool.submit(cluster.start, names)
        while not all(map(cluster.pid, names)) and not starting.done():
            time.sleep(0.01)
        runs_at = now()
        starting.result()
    return runs_at


def ends_by_table(entries: list[Entry]) -> list[list[float]]:
    commits = [commit for commit in of_kind(entries, "commit") if not commit.error]
    return [sorted(commit.end for commit in commits if any(mark.startswith(book) for mark in commit["marks"]))
            for book in ledger.BOOKS]


def longest_stall(tables: list[list[float]], start: float, end: float) -> tuple[float, float]:
    """The longest span between those times in which some table took no commit."""
    times = [[start, *(time for time in ends if start < time < end), end] for ends in tables]
    return max((span for each in times for span in zip(each, each[1:])), key=lambda span: span[1] - span[0])


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    ledger.judge(entries, verdicts)
    tables = ends_by_table(entries)
    for fault in of_kind(entries, "fault"):
        if fault["for_good"]:
            first, last = longest_stall(tables, fault.start, fault.end)
            verdicts.require(SERVED_MEANWHILE, last - first <= LIMIT_SECONDS, fault, last - first)
            verdicts.figures.append(f"{fault['nodes']} dead for {fault.end - fault.start:.0f} s: longest stall {last - first:.1f} s")
        else:
            first, last = longest_stall(tables, fault.start, fault["runs_at"] + LIMIT_SECONDS + 1)
            verdicts.require(SERVED_AGAIN, last - fault["runs_at"] <= LIMIT_SECONDS, fault, last - fault["runs_at"])
            verdicts.figures.append(f"{fault['signal']} and restart of {fault['nodes']}: a stall of {last - first:.1f} s, "
                                    f"which ended {last - fault['runs_at']:.1f} s after the processes began")


def delay_answers(entries: list[Entry], start: float, end: float) -> None:
    for commit in of_kind(entries, "commit"):
        if start < commit.end < end:
            commit.end = end


def stall_without_the_dead(entries: list[Entry]) -> None:
    death = of_kind(entries, "fault")[0]
    delay_answers(entries, death.start, death.start + LIMIT_SECONDS + 0.1)


def stall_after_a_restart(entries: list[Entry]) -> None:
    fault = of_kind(entries, "fault")[1]
    delay_answers(entries, fault.start, fault["runs_at"] + LIMIT_SECONDS + 0.1)


PLANTS: list[Plant] = [*ledger.PLANTS, (SERVED_MEANWHILE, stall_without_the_dead), (SERVED_AGAIN, stall_after_a_restart)]
