# Adopting a table in place

**Problem.** Copying a 600 TB lake ran at 7 MB/s, with every writer stopped. Its tables must instead be read where they lie, follow their sources, and later take writes.

## The shape

| Question | Answer | Instead of |
| --- | --- | --- |
| What is the foreign layer? | A `Run` whose root is a file of another kind. Clean-up, backups, history, splits and indexes already walk runs, and needed no change. | A third kind of `Layer`, with a new `Edit` and a new version of every record that holds runs. |
| What is a snapshot? | An ordinary commit: `Clear`, then `Add`. It holds only on the head that was read *before* the source was, so two followers cannot go back. | A command of its own in the catalog. |
| Where is the source's name? | In a mark on the table, so it is made, renamed and dropped with it. | A record for each table. The controller copies all records ten times a second, and a drop would leave one behind. |
| Where is the snapshot's id? | In the run's root. | In an entry. Every statement in the fleet waits for a changed entry. |
| Where are errors? | In the controller's memory. The next one finds them again. | In the mark. An outage of the source would redefine 40,000 tables. |
| Who adopts? | The command itself, as with `check`. Progress and a second run need no protocol, and no key passes through SQL. | A procedure that has the controller do it. |
| Which row ids? | From -2^62 up. | From 0, where they would meet ids that running nodes have already reserved. |
| Where are the keys? | In one record, encrypted by the cluster's secret. | In a file, which other machines would lack. |

## Size

Real Iceberg metadata on a local disk, behind a minimal REST server, with data files of ten rows: 162 MB in the 40,000 tables, and 813 MB in the large one.
The whole cluster, the command and the server shared three cores of a busy machine, and the controller had a heap of 483 MB. Each figure is from one or two runs.

| 200,000 files | Adoption | An append is visible after | A deleted file, after |
| --- | --- | --- | --- |
| Each snapshot described whole, with boxed bounds | 20 s | Never: over half the heap | Never |
| Bounds packed as they are found | 14 and 15 s | | 10 to 14 s |
| And an append read from its own manifests | | 0.6 to 0.8 s | |

An append is known by its manifests, and not by its label: all of its parent's, and others with only new files. A deleted file still costs a whole description.

40,000 tables were adopted in 131 and 140 s. A commit to a quiet one was then visible after 16 s, twice, and the next to the same table after 3.6 s.

**The view failed at that size,** since the controller had to read every table, and looked stalled. Asking for 500 at a time did not help, because the statement's deadline covered all the requests.
Each answer now counts as progress. After a restart the view takes 24 s, and then 2 s.

## Look-ups

A writer finds each row of a small change by its id. Other programs' pages hold 100,000 values, so that unpacked a megabyte for each column and row.

| After a take-over, 12 million rows | Without a cache | Keeping the 8,192 rows around |
| --- | --- | --- |
| An update of 389 rows of one day | 12.1 s | 0.5 s |
| Locking about 1,500 rows of one day | 15.5 s | 0.5 s |
| An update of 229 rows all over the table | Not run | 4.7 s |

## Scans are not tuned

Warm milliseconds on 12 million rows in 120 files of 376 MB, on the same three cores, from one run. All answers agreed.

| Query | DuckDB | A | B |
| --- | --- | --- | --- |
| One day | 16 | 22 | 15 |
| The last hour | 19 | 25 | 15 |
| `count(*)` | 21 | 83 | 70 |
| A merchant's month | 80 | 81 | 79 |
| Top merchants | 120 | 165 | 253 |
| Star join | 342 | 728 | 986 |
| Monthly totals | 3,452 | 670 | 1,187 |
| Distinct customers | 305 | 1,447 | 1,311 |
| Latest 20 | 304 | 1,484 | 1,429 |
| One UUID | 159 | 1,424 | 1,867 |

The geometric mean is 2.0 times DuckDB's on each engine. The last two probably pay for an object for each UUID; that was not profiled. A cache of packed pages, as the table format has, is the next step.

## Found on the way

`check` compared runs that it had decoded twice, and a record with arrays equals only itself. So it took every lost file for one that only past versions need.
