"""A workload in which every commit leaves marks of its own, so that a state shows exactly which commits it has."""
import itertools
import time

from record import Entry, of_kind
from run_state import Run, Step
from session import CAUSED_BY_FAULTS, STYLES, Session
from verdicts import Plant, Verdicts

BOOKS = ["book_0", "book_1", "book_2"]
TABLES = [*BOOKS, "tickets"]
TICKETS = 60_000
# Over 1,000 rows go to a file, and not into the log.
BULK_ROWS = 1_200

WHOLE = "A commit is there once and whole, or not at all"
NOT_INVENTED = "Nothing is there that was refused or never sent"
KEPT = "Every acknowledged commit is there"
ERRORS = "A write gets only the errors that faults may cause"

# By the name of each mark, how often it is there.
State = dict[str, int]


def create(session: Session) -> None:
    for book in BOOKS:
        session.must(f"CREATE TABLE {book} (tag bigint, line int, ticks int NOT NULL DEFAULT 0, PRIMARY KEY (tag, line))")
    session.must("CREATE TABLE tickets (id int PRIMARY KEY)")
    session.must(f"INSERT INTO tickets SELECT generate_series(1, {TICKETS})")


def writers(run: Run, count: int, pause: float, bulk: float) -> list[Step]:
    """`bulk` is the share of commits that write a file."""
    tags, tickets = itertools.count(1), itertools.count(1)

    def writer(number: int) -> Step:
        random, session = run.random(f"ledger/{number}"), run.session(number, STYLES[number % len(STYLES)])
        unticked: list[tuple[str, int]] = []

        def transact(books: list[str], tag: int) -> None:
            steps = [("BEGIN",), *((f"INSERT INTO {book} VALUES ($1, 0)", tag) for book in books)]
            if all(not session.ask("step", *step).error for step in steps):
                session.ask("commit", "COMMIT", marks={f"{book}/{tag}": 1 for book in books})
            else:
                session.ask("step", "ROLLBACK")

        def write() -> None:
            time.sleep(random.uniform(0, 2 * pause))
            if not session.connect():
                return
            tag, books, choice = next(tags), random.sample(BOOKS, 2), random.random()
            if choice < bulk:
                session.ask("commit", f"INSERT INTO {books[0]} SELECT $1::bigint, generate_series(1, {BULK_ROWS})", tag,
                            marks={f"{books[0]}/{tag}": BULK_ROWS})
            elif choice < 0.25:
                transact(books, tag)
            elif choice < 0.4 and (ticket := next(tickets)) <= TICKETS:
                session.ask("commit", "DELETE FROM tickets WHERE id = $1", ticket, marks={f"used/{ticket}": 1})
            elif choice < 0.6 and unticked:
                book, tag = unticked.pop(random.randrange(len(unticked)))
                session.ask("commit", f"UPDATE {book} SET ticks = ticks + 1 WHERE tag = $1 AND line = 0", tag,
                            marks={f"{book}/{tag}/ticks": 1})
            elif not session.ask("commit", f"INSERT INTO {books[0]} VALUES ($1, 0)", tag, marks={f"{books[0]}/{tag}": 1}).error:
                unticked.append((books[0], tag))

        return write

    return [writer(number) for number in range(count)]


def read(session: Session) -> State:
    """Only for tables that are at rest, or read as of a time."""
    left = {int(ticket) for ticket, in session.must("SELECT id FROM tickets")}
    state = {f"used/{ticket}": 1 for ticket in range(1, TICKETS + 1) if ticket not in left}
    for book in BOOKS:
        for tag, rows, ticks in session.must(f"SELECT tag, count(*), sum(ticks) FROM {book} GROUP BY tag"):
            state[f"{book}/{tag}"] = int(rows)
            if int(ticks):
                state[f"{book}/{tag}/ticks"] = int(ticks)
    return state


def split(entries: list[Entry], state: State, verdicts: Verdicts) -> tuple[list[Entry], list[Entry]]:
    """Returns the commits that a state has, and the acknowledged ones that it lacks."""
    present, absent, unexplained = [], [], set(state)
    for commit in of_kind(entries, "commit"):
        found = {mark: state[mark] for mark in commit["marks"] if mark in state}
        verdicts.require(WHOLE, not found or found == commit["marks"], commit, found)
        if found and (not commit.error or commit.in_doubt):
            present.append(commit)
            unexplained.difference_update(found)
        elif not commit.error:
            absent.append(commit)
    verdicts.require(NOT_INVENTED, not unexplained, unexplained)
    return present, absent


def judge_errors(entries: list[Entry], verdicts: Verdicts) -> None:
    for entry in of_kind(entries, "commit", "step"):
        verdicts.require(ERRORS, entry.error in (None, *CAUSED_BY_FAULTS), entry)


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    """For a record with the fact `state` in an entry of the kind `ledger`, read after the last write."""
    judge_errors(entries, verdicts)
    present, absent = split(entries, of_kind(entries, "ledger")[0]["state"], verdicts)
    verdicts.require(KEPT, present and not absent, *absent[:3])
    verdicts.figures.append(f"{len(present)} commits in the ledger")


def first_commit(entries: list[Entry], marks: int = 1) -> Entry:
    return next(commit for commit in of_kind(entries, "commit") if not commit.error and len(commit["marks"]) == marks)


def set_marks(entries: list[Entry], marks: State) -> None:
    """In every recorded state. Zero takes a mark away."""
    for entry in entries:
        if entry["state"]:
            entry.facts["state"] = {mark: count for mark, count in {**entry["state"], **marks}.items() if count}


def tear_a_transaction(entries: list[Entry]) -> None:
    set_marks(entries, {min(first_commit(entries, 2)["marks"]): 0})


def apply_a_commit_twice(entries: list[Entry]) -> None:
    set_marks(entries, {mark: 2 * count for mark, count in first_commit(entries)["marks"].items()})


def keep_a_refused_commit(entries: list[Entry]) -> None:
    first_commit(entries).error = "40001"


def give_an_internal_error(entries: list[Entry]) -> None:
    first_commit(entries).error = "XX000"


def lose_a_commit(entries: list[Entry]) -> None:
    set_marks(entries, dict.fromkeys(first_commit(entries)["marks"], 0))


PLANTS_IN_ANY_STATE: list[Plant] = [(WHOLE, tear_a_transaction), (WHOLE, apply_a_commit_twice),
                                    (NOT_INVENTED, keep_a_refused_commit), (ERRORS, give_an_internal_error)]
PLANTS: list[Plant] = [*PLANTS_IN_ANY_STATE, (KEPT, lose_a_commit)]
