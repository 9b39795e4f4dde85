# Barrier views

**Problem.** `WHERE id = 2 AND pan::int = 0`, on a view that hides that row, printed its card number in the error.

| Option | Verdict |
| --- | --- |
| A new kind of plan node | Rejected. Every pass, B's grammar and Spark would have to learn it, and one that forgot would leak. |
| Masking each column by the view's condition | Rejected. It repeats the view's subqueries, and a function would still be called once for each hidden row. |
| Reading the view under `OFFSET 0` | Chosen. The kernel and the rewriter already move nothing through it. Spark drops it, so that rule is off, and `ZeroOffsets` drops it after optimizing. |

The binder copies conditions that cannot fail below the offset, so a read by key is still one. A join's keys do not pass.

A write's rows come from the table itself, with the view's conditions beside its own, and are tested again after a wait. So a write whose condition could fail on a hidden row is refused, and so is one with a join.

**What failed.** The first rule also let `numeric` arithmetic pass, and any call that read no column. Running each statement with and without the hidden rows showed that both give a value away bit by bit: `amount * 1e131070 > 0` overflows, and `pan > '5' AND id = 1 / (current_date - current_date)` fails only when a row reaches the division. Now a call passes only if it cannot fail, or if the proxy works it out before any row is read.

**Cost.** `at > now() - interval '7 days'` no longer prunes through a barrier. The proxy could compute such a bound first, and pass it as a parameter.
