# SERIALIZABLE as reads that the log checks

## The problem

Ledgers that ask for `SERIALIZABLE` stopped at their first statement, as did sysbench-tpcc at that level. It had to hold through flips and failures, and cost the other levels nothing.

## Options

| Option | Outcome |
| --- | --- |
| Predicate locks and a graph of dependencies, as in PostgreSQL | Not built. Every reader would have to tell each table's writer, the locks would outlive their transactions, and a writer's death would lose them. |
| The log checks hashes of keys, and otherwise whole tables | The first plan. Reading TPC-C's statements showed that it would not do: a new order reads its warehouse's tax while every payment changes that row's total, and a delivery reads ranges of tables that every order adds to. A transaction older than the log's memory of keys could never commit on a busy table. |
| Writers also list hashes of key prefixes | Not built. It makes every commit larger, and covers no range and no other column. |
| The log checks hashes, and an engine compares rows wherever that is not enough | Chosen |

## The design

Writers take their places in log order, and a snapshot is a prefix of the log. So a transaction that only read its snapshot needs no check.

The proxy derives regions from each bound plan as it is sent: the columns used, and the comparisons that a row must pass to matter. Engines record nothing, so the result is the same on any engine B.
At the commit an engine reads the table's changes since the snapshot, and tests each row's old and new state. The log then checks only the moment since, by key or by the table's head.
Its rejection is never final: the engine looks again. So flips, forgotten keys and writes to other columns refuse nobody. After three rejections the commit closes the gates of the tables at fault, as a large commit does.

`testing/model/serial.pml` fails with each of its nine rules taken out. It was written after the first code, and found nothing new.

## What was easy to miss

- An insert reads its keys. Its locks normally keep that true, but not after a rollback to a savepoint, nor for a row that `DO NOTHING` passed over. Counting every insert would make each serial key a read of the whole table.
- Those look-ups see the newest rows. A transaction that caught a duplicate key has seen two states, and is checked even if it commits no change.
- A locking read carries whole rows, so at first a foreign key's check conflicted with any update of its parent. Now a column that is only passed on counts only if something uses it.
- A cursor's lock step has a plan that scans its whole table, though it is given its rows.
- `ON CONFLICT DO UPDATE` can set a key that none of the proposed rows has. That look-up was not counted, so a caught duplicate key let write skew commit. It was one of two gaps among 117 written cases; the other was a column that was dropped and added again. 3,952 random queries, 189 with changed answers, showed none.
- Ranges are tested one by one against each changed row. With 4,000 ranges and 35,000 rows, a commit had not ended after 90 s on three crowded cores. The check now gives up with `40001` after 5 million tests. An index of the ranges would let such a transaction commit, and was not built.

## Measurements

sysbench-tpcc with two warehouses and four clients ran under `SERIALIZABLE` through a move to engine B and then with A off, and its 20 checks passed.
The whole cluster shared three cores of a crowded machine, and these are single runs of 15 s, so only the ratios mean anything.

| On engine B | Commits/s | Retries for each commit |
| --- | --- | --- |
| `READ COMMITTED` | 28.6 | 0.01 |
| `REPEATABLE READ` | 22.8 | 0.18 |
| `SERIALIZABLE`, two runs | 16.9, 18.0 | 0.24, 0.33 |

At first `REPEATABLE READ` took 2.4 times the processor time of `READ COMMITTED`, on engine A. To find a table's version at the snapshot, every statement fetched the table's whole tail from the catalog.
It now fetches the last few versions first. The runs above came after that, and their ratio was 1.25, though on the other engine and with colder nodes.

## Left undone

A row that is found through a join or a correlated subquery counts as its whole table. Only the engine knows those keys. Serializable transactions are never run as one piece.
