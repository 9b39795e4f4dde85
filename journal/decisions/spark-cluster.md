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

At this scale much of that is compiling, which each executor does for itself.

## On nine machines

The question was whether four times the workers give 2.8 times the speed. They gave 2.25, so that target is missed. Scale 20 was what fitted the disks and the time.
These are seconds on fd38b102, one run each, after a pass over tables a thirtieth the size:

| Workers of 8 cores | Side | Q1 to Q22 | Total |
| --- | --- | --- | --- |
| 2 | Native | 17.1 5.2 11.8 14.4 21.6 1.2 25.4 15.9 25.1 10.8 2.9 6.2 9.9 3.2 6.2 5.5 33.1 26.7 3.4 6.0 32.5 5.6 | 289.8 |
| 2 | Endpoint | 7.5 6.3 15.7 15.9 24.5 4.8 25.4 14.5 32.8 10.6 4.5 10.9 11.5 4.3 8.0 6.7 37.0 22.9 6.5 13.8 32.5 7.1 | 323.7 |
| 8 | Native | 7.7 3.9 4.7 3.9 8.8 0.9 8.7 6.7 10.2 4.3 3.2 3.5 4.2 1.7 3.3 4.1 10.1 9.2 2.8 3.1 11.3 3.9 | 120.3 |
| 8 | Endpoint | 4.6 4.7 6.9 4.2 8.7 2.0 8.7 7.0 12.1 6.2 4.5 4.5 9.2 2.0 4.6 4.5 11.3 8.2 3.1 7.6 13.8 5.2 | 143.8 |

Native Spark is the roofline here, and it gained only 2.4. Fitting a fixed part plus a part that divides by the workers gives 84 s and 480 worker-seconds
for the endpoint, against 64 s and 452 for native Spark. So the work that scales costs 6% more, and each query has about a second more that does not.
The fixed part was not profiled; planning, compiling and scheduling stages are the guess. The same fit predicts a gain of 3.3 at scale 100, which was not run.

Q6 is four times slower with two workers. Native Spark reads local files from the page cache, while each of our tasks fetches its pages again from a blob node.

## Long jobs, with executors killed

`SPARK_WORKERS=2 testing/benchmarks/long-jobs.sh 1200 400000 200` ran on fd38b102, on four crowded cores. To stretch the jobs, their executors were stopped for all but 60 ms of every two seconds.
The table flipped three times, and then each executor was killed, which cost each job two tasks.

| | |
| --- | --- |
| The read | 1,230 s, and right |
| The write | 1,315 s, computed under epoch 4 on B and committed under epoch 7 on A; every row changed once |
| The flips | 156, 299 and 135 ms |
| Short writes | 378,871, each there once, at 1.00002 attempts; p99 87 ms, against 118 before the jobs |
| Clean-up | 276 files |

**The full 40 minutes have not been shown.** One try did not start on the crowded machine, and in the next [the write was refused](../bugs/waits/loads-given-up.md).
In the third the write was not on Spark when the executors were killed, so the script stopped. It had run on engine A, and committed after 20 minutes.
That was not traced. A statement that is sent again after a flip does go to the table's new owner, and a starved engine node can cause that.

## What is still serial

Results, saved subqueries and the rows of a `MERGE` pass through the batch node. The writer builds a change's indexes alone. Shuffles have Spark's 200 partitions unless the settings give more.

## The question for several machines, written before they were borrowed

Workers on one machine share its cores and have no network. So it cannot say what four times the workers gain, or what reading from blob nodes costs against native Spark's local files.
The smallest cluster that can has a driver and eight workers, of 8 cores each.
