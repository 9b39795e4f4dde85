"""Sessions with different roles and settings that read and write rows by key, alone and in small transactions.

Each write puts a tag of its own in its row, keeps the tag before it, and raises the row's turn. So any answer says where in its row's
history it stands. It also shows the session's schema, time zone and interval style.
"""
import itertools
import time
from typing import Any

from record import Entry
from run_state import Run
from session import STYLES, Session

ROLES = ["ann", "bob", "cy"]
SCHEMAS = ["north", "south"]
TABLES = ["items", "parts"]
QUALIFIED = [f"{schema}.{table}" for schema in SCHEMAS for table in TABLES]
KEYS, BUSY_KEYS = 200, 2
PASSWORD = "promises"

# How the same instant and the same interval read under each setting.
INSTANT_IN = {"UTC": "2030-01-31 20:00:00+00", "Asia/Tokyo": "2030-02-01 05:00:00+09", "America/Lima": "2030-01-31 15:00:00-05"}
INTERVAL_IN = {"postgres": "1 day 02:00:00", "iso_8601": "P1DT2H"}
CHOICES = {"search_path": SCHEMAS, "timezone": list(INSTANT_IN), "intervalstyle": list(INTERVAL_IN), "role": ROLES,
           "default_transaction_read_only": ["off"] * 9 + ["on"], "turntable.result_cache": ["on", "off"],
           "statement_timeout": ["0"] * 5 + ["3ms"]}

ANSWER = "id, home, turn, tag, earlier, edition, instant, instant::date, span"
STATEMENTS = {
    "read": f"SELECT {ANSWER} FROM {{}} WHERE id = $1",
    "write": f"UPDATE {{}} SET turn = turn + 1, earlier = tag, tag = $2, edition = DEFAULT WHERE id = $1 RETURNING {ANSWER}",
    "division": "SELECT 1000 / (id - $2) FROM {} WHERE id = $1"}


def create(session: Session) -> None:
    for role in ROLES:
        session.must(f"CREATE ROLE {role}")
    session.must(f"CREATE USER visitor PASSWORD '{PASSWORD}' IN ROLE {', '.join(ROLES)}")
    for schema in SCHEMAS:
        session.must(f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC")
    for table in QUALIFIED:
        session.must(f"CREATE TABLE {table} (id int PRIMARY KEY, home text, turn int, tag bigint, earlier bigint, "
                     f"edition int DEFAULT 0, instant timestamptz, span interval); GRANT SELECT, UPDATE ON {table} TO {', '.join(ROLES)}")
        session.must(f"INSERT INTO {table} SELECT id, '{table}', 0, 0, 0, 0, '{INSTANT_IN['UTC']}', '{INTERVAL_IN['postgres']}' "
                     f"FROM generate_series(1, {KEYS}) id")


def read_all(session: Session) -> None:
    for table in QUALIFIED:
        for key in range(1, KEYS + 1):
            session.ask("last", f"SELECT {ANSWER} FROM {table} WHERE id = $1", key, table=table, key=key)


class Client:
    """Each statement's entry has the settings under which it was sent."""

    def __init__(self, run: Run, number: int, pause: float = 0.015) -> None:
        self.session = run.session(number, STYLES[number // 2 % len(STYLES)], user="visitor", password=PASSWORD)
        self.random, self.pause = run.random(f"keyed/{number}"), pause
        self.tags = itertools.count((number + 1) * 10**10)
        self.settings: dict[str, str] = {}
        self._settled_login = 0

    def ready(self) -> bool:
        """Connects if need be, and gives a new session its settings."""
        if not self.session.connect():
            return False
        if self._settled_login != self.session.logins:
            self.settings = {}
            if not all(self.set(name, self.random.choice(values)) for name, values in CHOICES.items()):
                return False
            self._settled_login = self.session.logins
        return True

    def set(self, name: str, value: str, scope: str = "SESSION") -> bool:
        done = not self.session.ask("control", f"SET {scope} {name} = '{value}'", settings=self.settings).error
        if done:
            self.settings = {**self.settings, name: value}
        return done

    def send(self, kind: str, table: str, key: int, *values: int, **facts: Any) -> Entry:
        return self.session.ask(kind, STATEMENTS[kind].format(table), key, *values, key=key, settings=self.settings,
                                table=f"{self.settings['search_path']}.{table}", **facts)

    def write(self, table: str, key: int, **facts: Any) -> Entry:
        tag = next(self.tags)
        return self.send("write", table, key, tag, tag=tag, **facts)

    def key(self) -> int:
        return self.random.randint(1, BUSY_KEYS if self.random.random() < 0.1 else KEYS)

    def step(self) -> None:
        time.sleep(self.random.uniform(0, 2 * self.pause))
        if not self.ready():
            return
        choice, table, key = self.random.random(), self.random.choice(TABLES), self.key()
        if choice < 0.02:
            name = self.random.choice(list(CHOICES))
            self.set(name, self.random.choice(CHOICES[name]))
        elif choice < 0.03:
            self.send("division", table, key, key, gives="22012")
        elif choice < 0.08:
            self.send("division", table, key, key - 8, gives="125")
        elif choice < 0.18:
            self.transact()
        elif choice < 0.45:
            self.write(table, key)
        else:
            self.send("read", table, key)

    def transact(self) -> None:
        """Reads a row, and writes one in each table."""
        name, usual, random = next(self.tags), self.settings, self.random
        begins = random.random() < 0.5
        sound = ((begins or not self.session.ask("control", "BEGIN", settings=usual).error)
                 and not self.write(TABLES[0], self.key(), transaction=name, begins=begins).error
                 and (random.random() < 0.9 or self.set("timezone", random.choice(CHOICES["timezone"]), "LOCAL"))
                 and not self.send("read", TABLES[1], self.key()).error
                 and not self.write(TABLES[1], self.key(), transaction=name).error)
        if sound and random.random() < 0.85:
            self.session.ask("end", "COMMIT", transaction=name, settings=usual)
        elif self.session.ask("control", "ROLLBACK", settings=usual).error:
            self.session.close()
        self.settings = usual
