"""The record of a run: one line of JSON for each thing that a client or the operator did."""
import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

_EPOCH = time.time() - time.monotonic()


def now() -> float:
    """Seconds since 1970, by a clock that never goes back."""
    return _EPOCH + time.monotonic()


@dataclass
class Entry:
    """`error` is a SQLSTATE, or LOST. `entry[name]` is one of its facts, or None."""

    kind: str
    start: float
    end: float
    error: str | None = None
    facts: dict[str, Any] = field(default_factory=dict)

    LOST = "lost"

    def __getitem__(self, name: str) -> Any:
        return self.facts.get(name)

    @property
    def in_doubt(self) -> bool:
        return self.error in (Entry.LOST, "08007")


class Record:
    """Safe for several threads."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.entries: list[Entry] = []

    def add(self, entry: Entry) -> Entry:
        self.entries.append(entry)
        return entry

    def note(self, kind: str, start: float | None = None, **facts: Any) -> Entry:
        return self.add(Entry(kind, start or now(), now(), facts=facts))

    def save(self) -> None:
        with self.path.open("w") as file:
            file.writelines(json.dumps(vars(entry)) + "\n" for entry in list(self.entries))


def load(path: Path) -> list[Entry]:
    with path.open() as file:
        return [Entry(**json.loads(line)) for line in file]


def of_kind(entries: list[Entry], *kinds: str) -> list[Entry]:
    return [entry for entry in entries if entry.kind in kinds]
