"""Changes rights and definitions under the clients of `keyed`, and judges that each change holds for all statements after it.

A *switch* is one thing that changes, such as a role's right on a table. Just before and after each change, a session on every proxy sends
a statement that depends on it, so that the proxy has a decision to go stale.
"""
import bisect
import itertools
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import keyed
from record import Entry, now, of_kind
from row_histories import EDITION
from run_state import Run
from session import CAUSED_BY_FAULTS, Session
from verdicts import Plant, Verdicts

RIGHTS = "A statement is refused just when its role lacks a right"
DEFINITIONS = "A statement uses the newest definitions"
OWN_ERRORS = "A statement gets its own error, or one that faults may cause"

SIGN_QUERIES = {"view": "SELECT label FROM public.shown WHERE id = $1", "name": "SELECT label FROM public.sign WHERE id = $1",
                "member": "SELECT label FROM public.secret WHERE id = $1"}


def create(session: Session) -> None:
    session.must("CREATE ROLE insiders; GRANT insiders TO ann")
    for table in ("sign", "secret"):
        session.must(f"CREATE TABLE {table} (id int PRIMARY KEY, label int); INSERT INTO {table} VALUES (1, 0)")
    session.must("CREATE VIEW shown AS SELECT id, 0 AS label FROM secret; GRANT SELECT ON sign, shown TO PUBLIC; "
                 "GRANT SELECT ON secret TO insiders")


class Changer:
    def __init__(self, run: Run, first_client: int) -> None:
        self.run, self.random, self.editions = run, run.random("changes"), itertools.count(1)
        self.admins = [run.session(0), run.session(1)]
        self.probes = [keyed.Client(run, first_client + number) for number in range(4)]

    def step(self) -> None:
        time.sleep(self.random.uniform(0, 0.4))
        random, edition = self.random, next(self.editions)
        role, schema, table = random.choice(keyed.ROLES), random.choice(keyed.SCHEMAS), random.choice(keyed.TABLES)
        right, name, kind = random.choice(["SELECT", "UPDATE"]), f"{schema}.{table}", random.choice([*SIGN_QUERIES, "default", "right", "right"])
        settings = {"role": "ann" if kind == "member" else role, "search_path": schema, "default_transaction_read_only": "off",
                    "statement_timeout": "0"}
        probes = [probe for probe in self.probes if probe.ready() and all(probe.set(*pair) for pair in settings.items())]

        def send(probe: keyed.Client) -> None:
            if kind in SIGN_QUERIES:
                probe.session.ask("sign", SIGN_QUERIES[kind], 1, switch=kind, settings=probe.settings)
            elif kind == "default" or right == "UPDATE":
                probe.write(table, probe.key())
            else:
                probe.send("read", table, probe.key())

        for switch, value, sql in {
            "right": [(f"{right} {name} {role}", False, f"REVOKE {right} ON {name} FROM {role}"),
                      (f"{right} {name} {role}", True, f"GRANT {right} ON {name} TO {role}")],
            "member": [("member", False, "REVOKE insiders FROM ann"), ("member", True, "GRANT insiders TO ann")],
            "default": [(f"default {name}", edition, f"ALTER TABLE {name} ALTER edition SET DEFAULT {edition}")],
            "view": [("view", edition, f"CREATE OR REPLACE VIEW shown AS SELECT id, {edition} AS label FROM secret")],
            "name": [("name", edition, "DROP TABLE IF EXISTS old_sign; ALTER TABLE sign RENAME TO old_sign; "
                      f"CREATE TABLE sign (id int PRIMARY KEY, label int); INSERT INTO sign VALUES (1, {edition}); "
                      "GRANT SELECT ON sign TO PUBLIC")],
        }[kind]:
            self.change(switch, value, sql, probes, send)

    def change(self, switch: str, value: object, sql: str, probes: list[keyed.Client], send: Callable[[keyed.Client], None]) -> None:
        for probe in probes * 3:
            send(probe)
        start = now()
        self.random.choice(self.admins).must(sql)
        self.run.record.note("change", start, switch=switch, value=value)
        for probe in self.random.sample(probes, len(probes)):
            send(probe)


class Switches:
    def __init__(self, entries: list[Entry]) -> None:
        self.changes: dict[str, list[Entry]] = defaultdict(list)
        for change in of_kind(entries, "change"):
            self.changes[change["switch"]].append(change)

    def values(self, switch: str, first: object, during: Entry) -> set[Any]:
        """Those that the switch may have had at some instant of a statement."""
        changes = self.changes[switch]
        over = bisect.bisect_left(changes, during.start, key=lambda change: change.end)
        begun = bisect.bisect_left(changes, during.end, key=lambda change: change.start)
        return {changes[over - 1]["value"] if over else first, *(change["value"] for change in changes[over:begun])}


def rights_needed(entry: Entry) -> list[str]:
    if entry.kind == "sign":
        return ["member"] * (entry["switch"] == "member")
    return [f"{right} {entry['table']} {entry['settings']['role']}" for right in ["SELECT"] + ["UPDATE"] * (entry.kind == "write")]


def is_interrupted(entry: Entry) -> bool:
    return entry.error in CAUSED_BY_FAULTS or (entry.error == "57014" and (entry["settings"] or {}).get("statement_timeout", "0") != "0")


def judge(entries: list[Entry], verdicts: Verdicts) -> None:
    switches, refusals = Switches(entries), 0
    for entry in of_kind(entries, "control", "end", "flip", "last"):
        verdicts.require(OWN_ERRORS, not entry.error or (is_interrupted(entry) and entry.kind != "last"), entry)
    for entry in of_kind(entries, *keyed.STATEMENTS, "sign"):
        if is_interrupted(entry):
            continue
        held = [switches.values(right, True, entry) for right in rights_needed(entry)]
        if entry.error == "42501":
            refusals += 1
            verdicts.require(RIGHTS, any(False in values for values in held), entry)
        elif entry.error == "25006":
            verdicts.require(OWN_ERRORS, entry.kind == "write" and entry["settings"]["default_transaction_read_only"] == "on", entry)
        else:
            verdicts.require(RIGHTS, all(True in values for values in held), entry)
            outcome = entry.error or (entry["gives"] and entry["rows"][0][0])
            verdicts.require(OWN_ERRORS, outcome == entry["gives"], entry)
        if not entry.error and (entry.kind == "write" or entry["switch"] in ("view", "name")):
            switch, column = (entry["switch"], 0) if entry["switch"] else (f"default {entry['table']}", EDITION)
            allowed = switches.values(switch, 0, entry)
            verdicts.require(DEFINITIONS, entry["rows"] and int(entry["rows"][0][column]) in allowed, entry, allowed)
    verdicts.figures.append(f"{len(of_kind(entries, 'change'))} changes of rights and definitions, {refusals} refusals")


def hasten(entries: list[Entry], wanted: Callable[[Entry], object]) -> None:
    """Moves a change to before the statements that were sent just before it, which then have missed it."""
    for change in filter(wanted, of_kind(entries, "change")):
        change.start = change.end = change.start - 0.02


def run_after_a_revoke(entries: list[Entry]) -> None:
    hasten(entries, lambda change: change["value"] is False and change["switch"] != "member")


def run_after_leaving_a_group(entries: list[Entry]) -> None:
    hasten(entries, lambda change: change["value"] is False and change["switch"] == "member")


def refuse_after_a_grant(entries: list[Entry]) -> None:
    hasten(entries, lambda change: change["value"] is True)


def use_an_old_default(entries: list[Entry]) -> None:
    hasten(entries, lambda change: change["switch"].startswith("default"))


def use_an_old_view(entries: list[Entry]) -> None:
    hasten(entries, lambda change: change["switch"] == "view")


def read_a_renamed_table(entries: list[Entry]) -> None:
    hasten(entries, lambda change: change["switch"] == "name")


def give_a_neighbours_error(entries: list[Entry]) -> None:
    of_kind(entries, "read")[0].error = "22012"


PLANTS: list[Plant] = [
    (RIGHTS, run_after_a_revoke), (RIGHTS, run_after_leaving_a_group), (RIGHTS, refuse_after_a_grant), (DEFINITIONS, use_an_old_default),
    (DEFINITIONS, use_an_old_view), (DEFINITIONS, read_a_renamed_table), (OWN_ERRORS, give_a_neighbours_error)]
