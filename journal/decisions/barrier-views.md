# Barrier views

**Problem.** `WHERE id = 2 AND pan::int = 0`, on a view that hides that row, printed its card number in the error.

| Option | Verdict |
| --- | --- |
| A new kind of plan node | Rejected. Every pass, B's grammar and Spark would have to learn it, and one that forgot would leak. |
| Masking each column by the view's condition | Rejected. It repeats the view's subqueries, and a function would still be called once for each hidden row. |
| Reading the view under `OFFSET 0` | Chosen. The kernel and the rewriter already move nothing through it. Spark drops it, so that rule is off, and `ZeroOffsets` drops it after optimizing. |

The binder copies conditions that cannot fail below the offset, so a read by key is still one. A join's keys do not pass.

A write's rows come from the table itself, with the view's conditions beside its own, and are tested again after a wait. So a write whose condition could fail on a hidden row is refused.
