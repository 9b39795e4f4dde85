# Triggers

## The problem

Ledgers keep their audit rows and their balance checks in triggers. A write has many ways to its table here: early, by template, in one piece, in chunks, from `COPY`,
on the Spark cluster, or as a foreign key's action. One of them that skips a trigger loses an audit row, and no one is told.

## Making sure that none is skipped

| Option | Verdict |
| --- | --- |
| Each way asks whether the table has triggers | Not built. The next shortcut would forget to. |
| Wrap a column of the changes in a call that only a proxy can run | Not built. `WHERE false` folds it away, and a statement trigger must fire all the same. |
| The binder marks the write, and a marked write cannot be sent to an engine | Chosen. `WriteTarget.fires` sets the mark, and `Shipments` refuses it. |

A marked write counts as one that calls routines, which every shortcut already leaves alone. The mark depends on the event and on whether the session is a replica,
so an insert beside an update trigger, or a subscription's copy, keeps the fast ways.

## Where they are stored

Entries of their own, as foreign keys have, would need a new kind in the catalog, and a change to the table's entry all the same. So they are a list in that entry.
Stale plans, the premises of an early write and the commit's check of definitions then need no new code. A partition holds copies of the row triggers above it, since
each copy can be disabled by itself.

## Where they run

| Option | Verdict |
| --- | --- |
| Compile a simple `BEFORE` trigger into the write's plan | Not built. The general way is needed anyway. Row triggers later became [steps of a piece](triggers-in-pieces.md). |
| Have the writer report old and new rows, as for foreign keys | Not built. It serves only `AFTER` triggers. |
| The proxy computes the changes, as for a write that calls functions | Chosen |

Two kinds of write needed more. For `DO UPDATE`, the writer inserts the row or returns the one in its way, locked, and the proxy computes the update.
For a subquery with `SKIP LOCKED`, the writer picks and locks the rows as usual, and returns their changes unmade.

A transition table is a parameter: an array of rows that a subquery unnests. A temporary table would have cost a schema change for each statement.

## Results

On three shared cores and a cold cluster, a `BEFORE` trigger that sets one column passed 14,000 inserted or 10,000 updated rows a second.
With an `AFTER` trigger that inserts one row it was 860, and an upsert did 220. The profile of the first is flat: frames, row shapes and encoding.

## Wrong guesses

- The piece that locks rows was thought to return them. It returns what it was offered unless the row has changed, so `OLD` was all NULL. A change now carries its old row.
- Inner writes were first counted where writes are staged, to tell when a trigger has changed a row that its statement has yet to. A keyed update does not pass there.
  PostgreSQL's regression script showed the delete that should have failed.
- A bare `unnest` is lateral, so a join of two transition tables took time by the square of their rows. With 100,000 it ran out of time.
