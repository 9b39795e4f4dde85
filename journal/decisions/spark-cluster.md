# Large statements on a Spark cluster

A statement used one node, and scanning 15 TB there would take a day. Batch jobs need shuffles, retries and parallel writes, so the choice was Spark and no exchange of our own.
All figures are from three cores of a crowded machine, with two workers of 1 GB. Trust only their ratios.

## Who is in charge

| Option | Verdict |
| --- | --- |
| The proxy sends the statement to the batch node | Not built. The proxy reads no manifest, so it cannot prune. Cursors, writes and retries would each need a second path. |
| The engine node hands over one query, and keeps the statement | Chosen. The proxy only passes on a setting. A write goes on as the same draft, so the fence and the catch-up needed no change. Rows are spooled twice. |

The master runs in the batch node's process, so there is no recovery state. Spark's worker retries a lost master after up to 90 seconds and then exits, so the worker node restarts it for each new batch node.

## Which statements go

Table sizes would send every look-up on a large table. A dry run on each scan's first batch would double those look-ups, and would miss a large scan behind an empty hash table. Neither was built.
So the statement really starts, and a scan is sized once it has given 8,192 rows. A cluster with no batch node skips all of this.

## What went wrong

- **A recursive `UNION` lost whole rounds**, in 4 of the first 400 generated statements, with witness checks off. Its text gathers a round into an array, and reads that in a lateral join. As far as we could tell,
  Spark joins the outer rows with a second copy of them, and on several executors the copy's array came in another order. Any correlated subquery over rows that depend on an order has that risk, so the cluster refuses them all.
  For the same reason a query with such rows starts over when an executor is lost.
- One file cache for each executor failed the second query of a table: a cached file keeps the token that opened it. Each reader now has its own.
- Spark reads an aggregate's state back with its own class loader, which lacks shipped jars. States now travel as arrays and Spark's rows.
- The first test of long jobs failed on a large machine, most likely because the job ended before its executor was killed. It now freezes the other executor meanwhile.

## The cost of the rewritten text

Three changes were made: the pack's calls generate code, a date is compared with a date where the text widens it to a timestamp, and decimals are summed as three 21-bit limbs in longs.
They were measured only together. Processor seconds of the whole cluster at scale 1, the least of three runs:

| | Q1 | Q3 | Q6 |
| --- | --- | --- | --- |
| Before | 25.4 | 8.6 | 5.1 |
| After | 7.2 | 10.8 | 3.1 |

Q3 was expected to gain too, and did not. Spark's own `sum` of a wide decimal was the first plan. It was dropped unbuilt, since a running total of over 38 digits may be rounded without an error.

All 22 queries gave engine A's answers. They took 82 s in all, the better of two runs each. A first run, with its witness check, took 3 to 36 s.
Native SQL on Parquet, in one process with four threads, was timed on five of them:

| Processor seconds | Q1 | Q2 | Q3 | Q4 | Q5 | All five |
| --- | --- | --- | --- | --- | --- | --- |
| Through the endpoint | 8.0 | 8.3 | 11.3 | 6.6 | 10.8 | 45.0 |
| Native | 10.5 | 3.3 | 5.5 | 4.6 | 8.5 | 32.4 |

At this scale much of that is compiling, which each executor does for itself. A larger scale, and the gain from more workers, are still to be measured.

## What is still serial

Results, saved subqueries and the rows of a `MERGE` pass through the batch node. The writer builds a change's indexes alone. Shuffles have Spark's 200 partitions unless the settings give more.
