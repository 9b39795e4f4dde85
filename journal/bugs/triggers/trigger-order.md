# Key checks and actions ran out of turn with triggers

Found by a model tester of stored code.

**Showed.** A parent that one row's `AFTER` trigger made came too late for the next row, which got `23503`. A cascade fired its children's triggers table by table, and not parent by parent.

**Cause.** A writer reports the keys of a whole lot, and they were all dealt with at the first row's turn.

**Fix.** A lot's parents are still locked at once. If one is missing or busy, `KeysByRow` puts each key before the triggers of the first row that has it. An action that can reach a trigger runs parent by parent. A row whose `BEFORE` triggers have drawn is written at once, so none runs for the rows after a bad one.

**Cost.** A round trip for each such row, and a statement for each such parent: 2,000 took 8 to 14 s on an overloaded machine, and 18,000 passed a limit of 60 s. So past 1,000 parents a statement still goes key by key. A model tester of the fix found that nested cascades multiplied that limit, even for triggers of another event; it is now shared, and the event must match.

**Open,** as `trigger-order`: that, and the writes in one `WITH`, which run one after the other. No fix was tried for those. Notices are also still sent for the rows after a bad one: stopping them made a load of 5,000 rows take 18.6 s for 1.3, and was undone.

**Test.** `cases/trigger-turns.txt`, `cases/routine-differences.txt`.
