# Key checks and actions ran out of turn with triggers

Found by a model tester of stored code.

**Showed.** A parent that one row's `AFTER` trigger made came too late for the next row, which got `23503`. A cascade fired its children's triggers table by table, and not parent by parent.

**Cause.** A writer reports the keys of a whole lot, and they were all dealt with at the first row's turn.

**Fix.** A lot's parents are still locked at once. If one is missing or busy, `KeysByRow` puts each key before the triggers of the first row that has it. An action that can reach a trigger runs parent by parent. A row whose `BEFORE` triggers have drawn is written at once, so none runs for the rows after a bad one.

**Cost.** A round trip for each such row, and a statement for each such parent: 2,000 took 8 to 14 s on an overloaded machine, and 18,000 passed a limit of 60 s. So past 1,000 parents a statement still goes key by key. A model tester of the fix found that nested cascades multiplied that limit, even for triggers of another event; it is now shared, and the event must match.

Past the limit, the `AFTER` triggers that the actions leave are now sorted by their parents (`ParentTurns`), which takes no further statement.

**Failed try.** Without the limit, 4,000 parents with a row in each of two children did not end in 40 s, and 1,000 took 30 s, on an overloaded machine.

**Open,** as `trigger-order`: past the limit, `BEFORE` triggers, and actions that change further foreign keys. [Notices](notices-after-failure.md) were fixed apart.

**No bug.** The writes in one `WITH` run one after the other. PostgreSQL's manual (7.8.4) calls the order of their changes unpredictable, and a row's triggers follow its change. Each trigger fires once for each row, in the order of its write's rows, and the `AFTER` triggers wait for all writes. So that is among the docs' differences, and its case now compares the order within each table.

**Test.** `cases/trigger-turns.txt`, `cases/routine-differences.txt`.
