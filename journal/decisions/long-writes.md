# Long writes: catch up, not retry and not drain

**Problem.** A job that rewrites a table for 40 minutes must commit while 300 short writes a second change the same rows, and
while the table flips to the other engine. The flip must not wait, and neither should the short writes.

**Measurement.** A table of 1,000,000 rows. pgbench updates one row at a time, 300 a second, open loop, keys Zipf 1.0, for 14 s.
After 2 s a job updates every row, stretched to 5 s by a sleep, and 2 s later the table is flipped. The whole cluster and the
clients were pinned to four cores of a machine that others had loaded to about 95, so compare the rows with each other only.

| Option | How it was run | Job | Flip | Short p50 / p99 / worst, ms |
| --- | --- | --- | --- | --- |
| No job | | | at once | 8.5 / 44 / 110 |
| Optimistic retry | the job under `REPEATABLE READ`, sent again on `40001` | both of 2 attempts failed, 11.1 s lost | at once | 4.0 / 18 / 28 |
| Lock and drain | the job locks its rows first; the flip follows its commit | 5.4 s | after the job | 7.6 / 4,976 / 5,248 |
| Catch up | the statement as it is | 6.4 s, one attempt | at once | 6.7 / 36 / 98 |

Retry cannot succeed. An attempt survives only if no short write touches any of its rows, and 1,500 arrive during each. Each failure
throws the whole job away and offers it again, so the wasted work snowballs with the job's length. Locking succeeds, but every short
write, and the flip, waits for the rest of the job: 5 s here, and 40 minutes in production.

**Choice: catch up.** The job computes its change at its snapshot with no locks, and hands that *draft* to its proxy. The proxy takes it
to whichever node owns the table by then. That node reads the table's history since the snapshot, re-checks only the rows that are
both in the draft and changed, and lays a patch over the draft. Each round covers what was committed during the one before. When 32
versions or fewer are left, it locks the draft's rows, runs one last round and commits. Without pinning, on the same loaded
machine, short p99 was 12.1 ms with no job and 11.3 ms with the job and the flip.

**The full 40 minutes, once.** The same table and 300 writes a second, on one proxy and one node of each engine, with retention cut to
3 minutes. A read and an update of every row slept their way through the scan for 40 minutes, and the table flipped three times.

| | |
| --- | --- |
| The read | 2,403 s; its sum equalled the one taken at its start |
| The write | 2,421 s, started once, computed under epoch 1 on A and committed under epoch 4 on B; every row changed once |
| The flips | 45, 53 and 12 ms |
| Short writes | 791,420 acknowledged and all there; none failed |
| Short p99 / worst | 16 / 67 ms while the job caught up and committed; 7.3 / 68 ms in its last minutes before that; 8.8 / 39 ms after it |

Over the whole job short p99 was 72 ms and the worst 689 ms, because other experiments used the same four cores for most of it.

**Again, with jobs that compute.** `testing/benchmarks/long-jobs.sh 2400 2000000 450` on e4a13ea, with the whole cluster on two cores of a machine that
others had loaded to between 40 and 145. Both jobs raised each row's rate to a power, to 450 places, for 40 minutes; rows left after that, and the
write's catching up, skipped the arithmetic.

| | |
| --- | --- |
| The read | 2,414 s, and right |
| The write | 2,471 s, started once, computed under epoch 3 on A and committed under epoch 6 on B; every row changed once |
| The flips | 54, 135 and 96 ms |
| Short writes | 700,005, each there once; 1.00003 attempts each; 492 files cleaned up meanwhile |
| Short p99 | 47.8 ms, against 46.7 ms before the jobs |
| Short worst | 1.7 s as the write committed, and **10.0 and 12.5 s** in the first 130 s |

The cause of the two long stalls was not traced. Two likely ones were mended: work gave way only between batches, which took seconds
here, and long jobs ran at a low priority even while they held locks. A four-minute run after that (`long-jobs.sh 240 1000000 600`,
eeefd47, four shared cores) had a worst short write of 182 ms, a p99 of 22.5 ms against 14.1 before the jobs, and 1.0001 attempts each.
The 40 minutes were not repeated.

**A third time, with batches.** The same 40-minute run on d6314d952, with the cluster on four cores of a busy machine. The read took 2,403 s and the write 2,448 s, and neither started over.
The three flips took 76 to 123 ms, and 530 files were cleaned up. The 711,082 short writes took 1.00001 attempts each. Their p99 was 43 ms, against 53 before the jobs, and the worst was 751 ms.
The script's last check failed: two runs of pgbench had one process id, so one log replaced the other. By pgbench's own totals, all 763,292 writes were in the table once. Each run now has its own log.

Sleeping jobs had hidden a worse fault. The first short trial stalled short writes for 54 s, until the jobs ended: a carrier of the JDK's pool takes
a thread that yields straight back, so two busy jobs starved a node with two carriers. Work now moves to threads of its own after 50 ms. The same
trial then gave 245 ms, with the write catching up at full cost.

**What did not work.**

- Re-checking by simply running the statement again on the changed rows repeats its subqueries. A job whose time goes into one
  aggregate would have paid for it in every round, the last one under lock, and `nextval` or `random` would have given new values.
  Such subqueries are now split off before the rewrite, so both engines agree on their shape, and their rows travel with the draft.
  A plain join to a table is still run again, for the changed rows only.
- After a flip, a commit at first waited for a row that another transaction had locked on the new writer. Transfers that all lock in
  the same order then deadlocked, because the first held its later locks while it waited for an earlier one. A lost lock now fails at
  once, and the proxy repeats a short transaction if that gives the same answers.
