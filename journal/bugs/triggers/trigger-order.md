# Key checks and actions ran out of turn with triggers

Found by a model tester of stored code.

**Showed.** A parent that one row's `AFTER` trigger made came too late for the next row, which got `23503`. A cascade fired its children's triggers table by table, and not parent by parent.

**Cause.** A writer reports the keys of a whole lot, and they were all dealt with at the first row's turn.

**Fix.** A lot's parents are still locked at once. If one is missing or busy, `KeysByRow` puts each key before the triggers of the first row that has it. An action that can reach a trigger runs parent by parent. A row whose `BEFORE` triggers have drawn is written at once, so none runs for the rows after a bad one.

**First, a limit.** A statement for each parent is slow, so past 1,000 parents a cascade still went key by key, and only its `AFTER` triggers were sorted afterwards (`ParentTurns`, in a4f7e0ac).
That left `BEFORE` triggers out of order, and any action that changed further foreign keys. No sort can mend those: a `BEFORE` trigger sees what the earlier actions did.

**Now, none.** The limit and the sort are gone. Parents without children are still passed over in halves, and a cascade that can reach no trigger still takes a statement for each 8,192 keys.

**Cost.** Deleting parents that each have a row in two children, with an `AFTER` trigger on both that inserts a row, on three cores of an overloaded machine, one run each:

| Parents | With the limit | Without |
| --- | --- | --- |
| 2,000 | 12 s | 28 s |
| 4,000 | 15 s | 62 s |
| 18,000 | Not run | 270 s |

[Notices](notices-after-failure.md) were fixed apart.

**No bug.** The writes in one `WITH` run one after the other. PostgreSQL's manual (7.8.4) calls the order of their changes unpredictable, and a row's triggers follow its change. Each trigger fires once for each row, in the order of its write's rows, and the `AFTER` triggers wait for all writes. So that is among the docs' differences, and its case now compares the order within each table.

**Test.** `cases/trigger-turns.txt`, `cases/routine-differences.txt`.
