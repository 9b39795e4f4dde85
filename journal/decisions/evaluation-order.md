# Data errors that depend on the order of evaluation

**Problem.** In 60,000 generated statements, 309 raised a data error, such as a division by zero, in PostgreSQL or here but not
in both. The comparison counted them and moved on, so a real fault could hide among them. Nor did anything check that engines A
and B met the same errors, and a move must change none.

**Options.**

| Option | Why, or why not |
| --- | --- |
| Copy PostgreSQL's plans | They depend on its statistics, so it does not agree with itself after an `ANALYZE` |
| Carry errors as values, and raise only those that reach the result | The same for every plan, but it changes every operator, and would hide errors that PostgreSQL does raise |
| Follow the orders that PostgreSQL defines, and prove each other case | Chosen |

**Defined orders.** PostgreSQL folds constants while it plans. `Folding` does the same in the binder, so both engines get the
pruned plan, and `ConstantErrors` raises at the proxy. Constants are not replaced by their values: that would stop the tests
from exercising B's functions. Only functions that PostgreSQL declares immutable are folded. Our own list was longer, and
folding `interval::text` raised an error that PostgreSQL does not.

**The proof.** `OrderProof` has PostgreSQL run the statement with each operation inside a function that catches its error. Our
rows are accepted if PostgreSQL gives them under three different stand-ins for the failed values. Our error is accepted if
PostgreSQL raises that SQLSTATE in one of the operations, on rows that pass its guards. The proof is not of PostgreSQL's plan:
it shows that the error is real and that the answer does not need the value. It found one true fault. After a correlated
aggregate had become a join, a condition on it ran for groups that no outer row asked for.

**A against B.** Both use one planner, but B's text is not A's tree, and each difference in shape could change the plan.

| Where the plans parted | Remedy |
| --- | --- |
| `ANY` and `ALL` are a `CASE` on B | The planner places and estimates that `CASE` as it does the subquery |
| B names a value twice, so it was computed early | A small value that may fail is computed where it is used |
| B's date functions are an `IF`, which did not reject NULLs | The test for rejecting NULLs looks into a `CASE` |
| Spark needs `LATERAL` for a subquery in `ON`, and row numbers for a correlated `LIMIT` | Outer joins are reduced before the rewrite, and `PlainForms` undoes both |

Along the way, batches of 100,000 statements had up to 5 such differences. **Wrong guess:** we expected most of the 309 to be
differences between the engines. Nearly all were PostgreSQL against both. What is left is in [the manual](../../docs/sql/supported.md).

**The last differences.** A million statements (seeds 11 to 14) still had 14 on which the engines parted, nine of them a `FULL JOIN`
with a subquery in `ON`. They are too rare to steer by, so we ran a grammar of only such joins and recursive `UNION`s: 40,000
statements had 10 differences after the first remedy below, 6 after the second, and 1 after the third.

| Where the plans parted | Remedy |
| --- | --- |
| B spelled that join as a `UNION ALL`, whose branches test the condition on rows that match no key | A subquery that reads one side is a column of that side, and the planner moves it back |
| Moving it back also moved the side's own values | The side computes them first, as on A |
| B's `LATERAL` puts a left join's condition inside the padded side | A plans such a condition there too |
| B's text has more nodes, so a value crossed the size up to which it is computed where it is used | The size went from 32 nodes to 256 |
| B's row numbers for a `LIMIT`, and its arrays for a recursive `UNION`, were estimated differently | The same estimates. An unsorted limit, an offset and ties now stop the rows early on B too. |
| A correlated subquery read every row on its first run, and only the matches later | With a term that may fail, it reads only the matches |
| Even with the same estimate of rows, B's row numbers cost a sort more, which changed the side of a join that was read first. This was the one difference in a later 400,000. | `NumberedLimit` turns them back into A's limit |

We did not refuse these rewrites: nearly all such statements never fail, and each would have kept engine A running. Nor does the proxy
retry B's errors on A, since a write would have to move its table back. `ConstantColumns` removed the one wrong error of that million,
by folding the constant columns of a subquery as PostgreSQL does.

**Speed.** In a profile of the run, the cluster and its witness check of each new statement took most of the time. Most reads
now run in process, through the same binder, rewriter and kernel. On a shared machine, 159,000 sqllogictest records took 151 s of
CPU in the test's process, warm-up included.
