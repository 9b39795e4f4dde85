"""What the judges find, and the proof that each of their rules can fail."""
from collections import Counter, defaultdict
from collections.abc import Callable

from record import Entry, of_kind

EXAMPLES = 3


class Verdicts:
    def __init__(self) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, list[tuple[object, ...]]] = defaultdict(list)
        self.figures: list[str] = []

    def require(self, rule: str, holds: object, *evidence: object) -> None:
        self.checked[rule] += 1
        if not holds:
            self.broken[rule].append(evidence)

    def show(self) -> None:
        print(*self.figures, sep="\n")
        for rule, count in self.checked.items():
            failures = self.broken.get(rule, [])
            print(f"BROKEN  {rule}: {len(failures)} of {count}" if failures else f"held    {rule}: {count}")
            for evidence in failures[:EXAMPLES]:
                print("\n".join(f"          {str(part)[:600]}" for part in evidence), end="\n\n")


Judge = Callable[[list[Entry], Verdicts], None]
# The rule that must break, and a function that spoils a record.
Plant = tuple[str, Callable[[list[Entry]], object]]


def reach(entries: list[Entry], judge: Judge) -> Verdicts:
    verdicts = Verdicts()
    errors = Counter(entry.error for entry in entries if entry.error)
    faults = Counter(entry["signal"] for entry in of_kind(entries, "fault"))
    flips = sum(not entry.error for entry in of_kind(entries, "flip"))
    verdicts.figures.append(f"{len(entries)} entries, {flips} flips, faults {dict(faults)}, errors {dict(errors)}")
    judge(entries, verdicts)
    return verdicts


def prove(entries: list[Entry], judge: Judge, plants: list[Plant]) -> bool:
    """Whether each plant adds a failure of its rule, and every rule has a plant. A plant must replace facts, not change them."""
    before = reach(entries, judge)
    missed = set(before.checked) - {rule for rule, _ in plants}
    for rule in sorted(missed):
        print(f"NO PLANT  {rule}")
    for rule, plant in plants:
        spoiled = [Entry(entry.kind, entry.start, entry.end, entry.error, dict(entry.facts)) for entry in entries]
        plant(spoiled)
        caught = len(reach(spoiled, judge).broken[rule]) > len(before.broken[rule])
        print(f"{'caught' if caught else 'MISSED'}  {plant.__name__.replace('_', ' ')}: {rule}", flush=True)
        if not caught:
            missed.add(rule)
    return not missed
