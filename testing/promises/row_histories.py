"""Judges the answers of `keyed` against the one history that each row may have."""
import bisect
import itertools
from collections import defaultdict
from dataclasses import dataclass

from keyed import INSTANT_IN, INTERVAL_IN
from record import Entry, of_kind
from verdicts import Plant, Verdicts

OWN_ANSWER = "An answer has its own statement's row, tag and count"
OWN_SETTINGS = "An answer follows its own session's settings"
ONE_HISTORY = "Each turn of a row has one write, and each write one turn"
ONLY_COMMITTED = "A write shows only once it may have committed"
FRESH = "A statement sees every write that was acknowledged or seen before it began"
ALL_EXPLAINED = "A row has no more turns than writes"

KEY, HOME, TURN, TAG, EARLIER, EDITION, INSTANT, DATE, SPAN = range(9)

Row = tuple[str, int]


@dataclass
class Sighting:
    """`sure_at` is when a client first knew that the row had reached this turn."""

    entry: Entry
    turn: int
    tags_by_turn: dict[int, int]
    sure_at: float


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    answers = [entry for entry in of_kind(entries, "read", "write", "last") if not entry.error and judge_answer(entry, verdicts)]
    writes = {write["tag"]: write for write in of_kind(entries, "write")}
    ends = {end["transaction"]: end for end in of_kind(entries, "end")}
    # The request that commits each write, if it may have done so.
    commits = {tag: commit for tag, write in writes.items()
               if (commit := ends.get(write["transaction"]) if write["transaction"] else write) and (not commit.error or commit.in_doubt)}

    sure_at = {id(commit): commit.end for commit in commits.values() if not commit.error}
    for answer in answers:
        row = answer["rows"][0]
        for tag in map(int, [row[EARLIER]] if answer.kind == "write" else [row[EARLIER], row[TAG]]):
            commit = commits.get(tag)
            verdicts.require(ONLY_COMMITTED, not tag or (commit and commit.start < answer.end and row_of(writes[tag]) == row_of(answer)),
                             answer, writes.get(tag), commit)
            # Through its commit, this also holds for the transaction's other write.
            if commit:
                sure_at[id(commit)] = min(answer.end, sure_at.get(id(commit), answer.end))

    rows: dict[Row, list[Sighting]] = defaultdict(list)
    for answer in answers:
        row = answer["rows"][0]
        turn, tag, earlier = int(row[TURN]), int(row[TAG]), int(row[EARLIER])
        if answer.kind == "write" and id(commits.get(tag)) not in sure_at:
            sighting = Sighting(answer, turn - 1, {turn - 1: earlier}, answer.end)
        else:
            known = sure_at[id(commits[tag])] if answer.kind == "write" else answer.end
            sighting = Sighting(answer, turn, {turn: tag, turn - 1: earlier}, known)
        rows[row_of(answer)].append(sighting)

    possible: dict[Row, int] = defaultdict(int)
    for tag in commits:
        possible[row_of(writes[tag])] += 1
    for row, sightings in rows.items():
        judge_row(sightings, verdicts)
        verdicts.require(ALL_EXPLAINED, max(each.turn for each in sightings) <= possible[row], row, possible[row])


def row_of(entry: Entry) -> Row:
    return entry["table"], entry["key"]


def judge_answer(entry: Entry, verdicts: Verdicts) -> bool:
    rows, settings, writes = entry["rows"], entry["settings"], entry.kind == "write"
    is_own = (len(rows) == 1 and (rows[0][HOME], int(rows[0][KEY])) == row_of(entry)
              and entry["status"] == ("UPDATE 1" if writes else "SELECT 1") and (not writes or int(rows[0][TAG]) == entry["tag"]))
    verdicts.require(OWN_ANSWER, is_own, entry)
    if is_own and settings:
        instant = INSTANT_IN[settings["timezone"]]
        verdicts.require(OWN_SETTINGS, rows[0][INSTANT:] == [instant, instant[:10], INTERVAL_IN[settings["intervalstyle"]]]
                         and not (writes and settings["default_transaction_read_only"] == "on"), entry)
    return is_own


def judge_row(sightings: list[Sighting], verdicts: Verdicts) -> None:
    tags, turns = {0: 0}, {0: 0}
    for sighting in sightings:
        for turn, tag in sighting.tags_by_turn.items():
            if turn >= 0:
                verdicts.require(ONE_HISTORY, tags.setdefault(turn, tag) == tag and turns.setdefault(tag, turn) == turn,
                                 sighting.entry, f"turn {turn} had {tags[turn]}, and {tag} had turn {turns.get(tag)}")
    in_order = sorted(sightings, key=lambda each: each.sure_at)
    times = [each.sure_at for each in in_order]
    furthest = list(itertools.accumulate(in_order, lambda one, other: max(one, other, key=lambda each: each.turn)))
    for sighting in sightings:
        if before := bisect.bisect_left(times, sighting.entry.start):
            found = int(sighting.entry["rows"][0][TURN]) - (sighting.entry.kind == "write")
            verdicts.require(FRESH, found >= furthest[before - 1].turn, sighting.entry, furthest[before - 1].entry)


def spoil(entries: list[Entry], kind: str, column: int, value: object) -> Entry:
    """Changes one cell of the last answer of that kind."""
    entry = last_answer(entries, kind)
    entry.facts["rows"] = [[str(value) if place == column else cell for place, cell in enumerate(entry["rows"][0])]]
    return entry


def last_answer(entries: list[Entry], kind: str) -> Entry:
    return next(entry for entry in reversed(of_kind(entries, kind))
                if not entry.error and not entry["transaction"] and int(entry["rows"][0][TURN]) > 2)


def answer_from_another_schema(entries: list[Entry]) -> None:
    spoil(entries, "read", HOME, "west.items")


def answer_another_sessions_write(entries: list[Entry]) -> None:
    spoil(entries, "write", TAG, last_answer(entries, "read")["rows"][0][EARLIER])


def use_another_time_zone(entries: list[Entry]) -> None:
    spoil(entries, "read", DATE, "2030-01-30")


def apply_a_write_twice(entries: list[Entry]) -> None:
    spoil(entries, "write", EARLIER, last_answer(entries, "write")["tag"])


def show_a_rolled_back_write(entries: list[Entry]) -> None:
    seen = {row[TAG] for entry in of_kind(entries, "read") for row in entry["rows"] or []}
    name = next(write["transaction"] for write in of_kind(entries, "write") if write["transaction"] and str(write["tag"]) in seen)
    entries[:] = [entry for entry in entries if (entry.kind, entry["transaction"]) != ("end", name)]


def miss_the_last_write(entries: list[Entry]) -> None:
    spoil(entries, "last", TURN, int(last_answer(entries, "last")["rows"][0][TURN]) - 2)


def add_turns(entries: list[Entry]) -> None:
    spoil(entries, "last", TURN, 10**6)


PLANTS: list[Plant] = [
    (OWN_ANSWER, answer_from_another_schema), (OWN_ANSWER, answer_another_sessions_write), (OWN_SETTINGS, use_another_time_zone),
    (ONE_HISTORY, apply_a_write_twice), (ONLY_COMMITTED, show_a_rolled_back_write), (FRESH, miss_the_last_write),
    (ALL_EXPLAINED, add_turns)]
