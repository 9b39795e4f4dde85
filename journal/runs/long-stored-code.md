# Jobs that take a round trip for each row

Does the cost of [PostgreSQL's order of calls](waits-and-order.md) make a job fail that worked on fd38b102? None of these failed or met a deadline of the cluster's.
A client's own `statement_timeout` can now end the two loops. They are single runs on three cores of an overloaded machine, in seconds.

| Job | Rows | fd38b102 | 08e8dd3b | 2c119f4a, 70,000 rows, four jobs at once |
| --- | --- | --- | --- | --- |
| A loop over draws, in a `DO` | 20,000 | 0.3 | 26 | 180 |
| The same in a function | 20,000 | 0.3 | 0.5 | |
| A loop over `FOR UPDATE`, in a `DO` | 20,000 | 0.3 | 19 | 260 |
| An insert whose trigger draws | 20,000 | 20 | 37 | 290 |
| An upsert with a trigger | 4,000 | 11 | 6 | 232 |
| An upsert with a function in a check and a subquery | 4,000 | 0.25 | 8 | 8 |

The last was [fixed](../bugs/statements/details-by-path.md). The loops were not: a loop that may commit fetches singly in PostgreSQL, and an error in its body shows any row that was read ahead.
The replays that are left out for their time are loads and upserts of 60,000 rows or more. By these figures they are slow and no hangs, but they were not played to their ends.
