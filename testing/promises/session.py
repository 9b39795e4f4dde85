"""One connection, which sends each statement in the way that it is told to and records the answer."""
import re
import select
import time
from typing import Any

import psycopg
from psycopg import pq

from record import Entry, Record, now

STYLES = ("literals", "parameters", "prepared")
CAUSED_BY_FAULTS = ("40001", "40P01", "08007", "57P01", Entry.LOST)

Rows = list[list[Any]]


class Session:
    """Values come back as text. `logins` counts its connections, since each loses the session's state."""

    def __init__(self, record: Record, login: str, style: str = "literals") -> None:
        self.record, self.login, self.style = record, login, style
        self.logins = 0
        self._connection: psycopg.Connection | None = None
        self._prepared: dict[bytes, bytes] = {}
        self._notices: list[str | None] = []

    def connect(self) -> bool:
        """Does nothing while it is connected, and pauses if it cannot connect."""
        if self._connection is None:
            try:
                self._connection, self._prepared = psycopg.connect(self.login), {}
                self._connection.add_notice_handler(lambda notice: self._notices.append(notice.message_primary))
                self.logins += 1
            except psycopg.OperationalError:
                time.sleep(0.1)
        return self._connection is not None

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def ask(self, kind: str, sql: str, *values: int | str, **facts: Any) -> Entry:
        """Records it. It never connects, so that no part of a transaction runs in a new session.

        With the fact `begins`, a BEGIN goes before it in the same request, as JDBC sends it.
        """
        return self.record.add(self._run(kind, sql, values, facts))

    def must(self, sql: str, *values: int | str) -> Rows:
        """For a statement that may be repeated. It is tried for a minute, and not recorded."""
        deadline = now() + 60
        while True:
            self.connect()
            entry = self._run("", sql, values, {})
            if not entry.error:
                return entry["rows"]
            if entry.error not in CAUSED_BY_FAULTS or now() > deadline:
                raise RuntimeError(f"{sql[:200]}: {entry.error} {entry['message']}")
            time.sleep(0.1)

    def _run(self, kind: str, sql: str, values: tuple[int | str, ...], facts: dict[str, Any]) -> Entry:
        start = now()
        try:
            result = self._send(sql, values, facts.get("begins", False))
        except psycopg.OperationalError:
            result = None
        entry = Entry(kind, start, now(), facts=facts)
        if self._notices:
            facts["notices"], self._notices = self._notices, []
        if result and result.status in (pq.ExecStatus.TUPLES_OK, pq.ExecStatus.COMMAND_OK):
            cells = [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
            facts["rows"] = [[None if cell is None else cell.decode() for cell in row] for row in cells]
            facts["status"] = (result.command_status or b"").decode()
            return entry
        code = result and result.error_field(pq.DiagnosticField.SQLSTATE)
        entry.error = code.decode() if code else Entry.LOST
        facts["message"] = result.error_message.decode()[:300] if result else ""
        if self._connection and (not code or self._connection.closed):
            self.close()
        return entry

    def _send(self, sql: str, values: tuple[int | str, ...], begins: bool) -> pq.abc.PGresult | None:
        if self._connection is None:
            return None
        wire = self._connection.pgconn
        text, arguments = sql.encode(), [str(value).encode() for value in values]
        if self.style == "literals" and values:
            text, arguments = re.sub(r"\$(\d+)", lambda place: repr(values[int(place[1]) - 1]), sql).encode(), []
        if begins:
            return send_after_begin(wire, text, arguments)
        if not arguments:
            return wire.exec_(text)
        if self.style == "parameters":
            return wire.exec_params(text, arguments)
        if text not in self._prepared:
            name = b"s%d" % len(self._prepared)
            result = wire.prepare(name, text)
            if result.status != pq.ExecStatus.COMMAND_OK:
                return result
            self._prepared[text] = name
        return wire.exec_prepared(self._prepared[text], arguments)


def send_after_begin(wire: pq.abc.PGconn, text: bytes, arguments: list[bytes]) -> pq.abc.PGresult:
    """Returns the statement's result, or the error of the BEGIN."""
    wire.enter_pipeline_mode()
    wire.send_query_params(b"BEGIN", [])
    wire.send_query_params(text, arguments)
    wire.pipeline_sync()
    results: list[pq.abc.PGresult] = []
    while not results or results[-1].status != pq.ExecStatus.PIPELINE_SYNC:
        if wire.status != pq.ConnStatus.OK:
            raise psycopg.OperationalError("the connection was lost")
        if wire.is_busy():
            select.select([wire.socket], [], [])
            wire.consume_input()
        elif result := wire.get_result():
            results.append(result)
    wire.exit_pipeline_mode()
    return results[1] if results[0].status == pq.ExecStatus.COMMAND_OK else results[0]
