# Journal

The journal says why Turntable is as it is: each problem, the options that were tried with their numbers, and what failed.
An entry describes the code of its day, so its class names and figures may be out of date. [The manual](../README.md#documentation) describes the present.

[What Turntable promises](promises.md) numbers the promises, which entries cite as `P51`. Codes such as `B14` are the numbers
of bug reports, and codes such as `M1` name performance targets.

## Decisions

- [Admit before parsing](decisions/admission.md)
- [Where a crowd of slow reads waits](decisions/crowds-of-reads.md)
- [Continuous backup](decisions/continuous-backup.md)
- [Priorities](decisions/priorities.md)
- [A failed statement gives its sequence values back](decisions/giving-values-back.md)
- [Failed steps and random errors are retraced on the same values](decisions/retracing-steps.md)
- [One statement, one meaning](decisions/one-meaning.md)
- [Placing blobs on hundreds of nodes](decisions/blob-placement.md)
- [Loading and unloading many rows](decisions/bulk-transfer.md)
- [The busier writer leads a piece, and asks its partner first](decisions/busier-writer-leads.md)
- [A commit's way through the catalog](decisions/catalog-commit-path.md)
- [Answering drivers' catalog queries with 40,000 tables](decisions/catalog-seeks.md)
- [A snapshot that stops no one](decisions/catalog-snapshots.md)
- [One log entry a turn](decisions/catalog-turns.md)
- [What a flip costs at the peak](decisions/cheap-flips.md)
- [The cluster's version](decisions/cluster-version.md)
- [Fewer requests in a row to a slow store](decisions/cold-reads.md)
- [The collector, and a cold engine B](decisions/collector.md)
- [A console that clients do not feel](decisions/console-load.md)
- [How enums and domains are held](decisions/declared-types.md)
- [A snapshot and later definitions](decisions/definitions-at-a-snapshot.md)
- [How drift is found](decisions/drift-checks.md)
- [Starting a read before its read point](decisions/early-reads.md)
- [An early write rests only on what it looked up](decisions/early-write-premises.md)
- [NULLS NOT DISTINCT is a key on expressions](decisions/equal-nulls.md)
- [Data errors that depend on the order of evaluation](decisions/evaluation-order.md)
- [Where the fence is, and which rules carry it](decisions/fence.md)
- [Fewer round trips in a transaction that is sent statement by statement](decisions/fewer-trips.md)
- [Foreign keys and advisory locks rest on row locks](decisions/foreign-keys-and-advisory-locks.md)
- [A stored function as one piece](decisions/functions-as-pieces.md)
- [Groups at a row, and fewer trips for its holders](decisions/groups-at-a-row.md)
- [Row triggers in a piece](decisions/triggers-in-pieces.md)
- [Showing layered tables to Iceberg's readers](decisions/iceberg-snapshots.md)
- [Where an index's entries live](decisions/index-layout.md)
- [Changing the hash that an index stores](decisions/two-index-forms.md)
- [Joins pass their keys to scans](decisions/join-keys.md)
- [Large transactions fold their parts](decisions/large-transactions.md)
- [The layers of the dispatcher and the writer](decisions/layers-of-writing.md)
- [What went with the nodes of fd38b102](decisions/dropping-old-releases.md)
- [Limping nodes](decisions/limping-nodes.md)
- [Sharing plans between statements that differ in literals](decisions/literal-shapes.md)
- [The load generator must not be the queue](decisions/load-generator.md)
- [Locking subqueries run as steps](decisions/locking-subqueries.md)
- [Locks: why validating rows was not enough](decisions/locks.md)
- [Long writes: catch up, not retry and not drain](decisions/long-writes.md)
- [One account of memory for each node](decisions/memory-account.md)
- [Merging increments](decisions/merged-increments.md)
- [A move back loads nothing first](decisions/moving-back.md)
- [Keeping connections through a restart](decisions/moving-sessions.md)
- [Notifications ride in the commit](decisions/notifications.md)
- [Carrying PostgreSQL's numeric in Spark](decisions/numeric-carrier.md)
- [Inserts into one busy table](decisions/one-busy-table.md)
- [One deadline, and waits that cost nothing extra](decisions/one-deadline.md)
- [One executor](decisions/one-executor.md)
- [Committing a transaction in one piece](decisions/one-piece-commits.md)
- [Pages cached packed, in a cache of our own](decisions/packed-pages.md)
- [Reading clients' Parquet files](decisions/parquet-import.md)
- [One columnar reader for other programs' Parquet files](decisions/columnar-reader.md)
- [Describing a table in a lake](decisions/lake-snapshots.md)
- [Adopting a table in place](decisions/adoption.md)
- [Large tables: probes, pruning, holds and decoded columns](decisions/large-tables.md)
- [Barrier views](decisions/barrier-views.md)
- [What a partition is](decisions/partitions.md)
- [Passing a busy row on](decisions/passing-rows-on.md)
- [Payments through flips](decisions/payments-through-flips.md)
- [Checking the peak day's payments](decisions/peak-day.md)
- [The proxy: a plan cache that is never stale and fits in memory](decisions/plan-cache.md)
- [A prepared route, or one general path](decisions/prepared-route.md)
- [The Raft library](decisions/raft-library.md)
- [Random schemas](decisions/random-schemas.md)
- [Confirming a read point](decisions/read-point.md)
- [Readers keep their table locks in the proxy](decisions/readers-locks.md)
- [Reading ahead in a slow store](decisions/reading-ahead.md)
- [Reading the past](decisions/reading-the-past.md)
- [Real Spark as engine B](decisions/real-spark.md)
- [A busy proxy must not pass for a frozen one](decisions/reconnect-storms.md)
- [What became of the work that CI refused](decisions/refused-work.md)
- [Rehearsing before serving](decisions/rehearsals.md)
- [Relays, not shards](decisions/relays.md)
- [Replacing a node while it serves](decisions/replacing-nodes.md)
- [Few loops that work in rounds](decisions/rounds.md)
- [The rules of a batch](decisions/batch-rules.md)
- [Reads in batches](decisions/read-batches.md)
- [What a dashboard costs an engine](decisions/dashboards.md)
- [Writes in batches](decisions/write-batches.md)
- [Stored functions](decisions/routines.md)
- [Choosing a statement's route once](decisions/routes.md)
- [A piece that is rolled back, or lacks a parent](decisions/undone-pieces.md)
- [Isolation, savepoints, earlier reads, scans and advisory locks in a piece](decisions/wider-pieces.md)
- [Letting batches over two writers overlap](decisions/guest-links.md)
- [Crowded lanes](decisions/crowded-lanes.md)
- [What an untidy payment costs its lane and its proxy](decisions/lane-time.md)
- [Where the fee row's second goes](decisions/fee-row-budget.md)
- [Leasing a sequence to its table's writer](decisions/leased-sequences.md)
- [S3 behind the blob interface](decisions/s3-store.md)
- [Sequences keep their value in the catalog](decisions/sequences-by-value.md)
- [SERIALIZABLE as reads that the log checks](decisions/serializable.md)
- [Settings are checked by one table](decisions/settings-table.md)
- [What is off by default](decisions/switches.md)
- [Several writes in one statement](decisions/several-writes.md)
- [Pollers that serve every loop](decisions/shared-pollers.md)
- [Simulating blocking code without changing it](decisions/simulation.md)
- [Small changes ride in the log](decisions/small-writes.md)
- [Large statements on a Spark cluster](decisions/spark-cluster.md)
- [A write waits for the successor of its lost driver](decisions/lost-driver.md)
- [Splits are ranges of keys](decisions/splits.md)
- [Each statement's speed](decisions/statement-speed.md)
- [A CI that does not fail by chance](decisions/steady-ci.md)
- [CI as tasks on cores of their own](decisions/ci-tasks.md)
- [System tests in virtual time](decisions/virtual-time.md)
- [Definitions kept as text](decisions/stored-text.md)
- [Definitions as trees](decisions/stored-trees.md)
- [A strict majority at every group size](decisions/strict-majority.md)
- [Taking a dead member out of the voters](decisions/dead-members.md)
- [Answering without a controller](decisions/deputy.md)
- [Slow and full catalog disks](decisions/slow-and-full-disks.md)
- [A horizon for each database](decisions/horizons.md)
- [Replacing dead blob nodes in a small cluster](decisions/blob-spares.md)
- [Following a live PostgreSQL](decisions/subscriptions.md)
- [Sorted runs of Parquet, with small pages and an index of our own](decisions/table-format.md)
- [Tagged messages](decisions/tagged-messages.md)
- [Grouping by texts](decisions/text-grouping-keys.md)
- [Where a short statement's time goes](decisions/thread-hand-offs.md)
- [BoringSSL for TLS](decisions/tls-library.md)
- [Triggers](decisions/triggers.md)
- [Foreign keys go parent by parent](decisions/key-turns.md)
- [How large pages fit a node](decisions/large-pages.md)
- [What a drift check repeats](decisions/what-a-check-repeats.md)
- [Interpreted loops, with the function's body as the fallback](decisions/vector-loops.md)
- [Who flushes a quiet table](decisions/who-flushes.md)
- [Three kinds of write request](decisions/write-requests.md)
- [Fewer round trips for a write](decisions/write-round-trips.md)
- [The writer: one commit for each statement, in a chain](decisions/writer.md)
- [One set of time-zone rules](decisions/zone-rules.md)
- [Losing a zone](decisions/zones.md)

## Runs

- [Loops that stay awake, against the release](runs/awake-loops.md)
- [The baseline](runs/baseline.md)
- [Checks after the known wrong answers were closed](runs/right-first.md)
- [The cases on other paths](runs/replays.md)
- [Why the checks passed a build that lost writes](runs/blind-checks.md)
- [Figures before the redesign](runs/figures-before-the-redesign.md)
- [Figures with pieces](runs/figures-with-pieces.md)
- [The figures of a4f7e0ac](runs/figures-of-a4f7e0ac.md)
- [Figures of single parts](runs/figures-of-parts.md)
- [The figures of release 0.1.0](runs/first-release-figures.md)
- [High rates on one machine](runs/high-rates.md)
- [What binds on large machines](runs/large-machines.md)
- [Long runs of the checks](runs/long-runs.md)
- [Earlier runs of the main job](runs/main-job-runs.md)
- [The figures of the first runs on many machines](runs/many-machine-figures.md)
- [Promise checks with commits in one piece](runs/promise-checks-with-pieces.md)
- [Runs against the promises](runs/promise-runs.md)
- [Adopted tables, take-overs and barrier views, on record](runs/lakes-and-barriers.md)
- [Figures after the redesign](runs/redesign-figures.md)
- [The main job on bb3bc28b, beside 0.1.0](runs/second-release-figures.md)
- [Where the slowest writes spend their time](runs/slow-writes.md)
- [Where a fault's stall comes from](runs/stalls.md)
- [The first landing of the correctness round](runs/worst-first.md)
- [Checks of the second set of fixes](runs/rules-and-losses.md)
- [Checks of the third set of fixes](runs/waits-and-order.md)
- [Checks of the fourth set of fixes](runs/hangs-and-disks.md)
- [Checks of the last set of fixes](runs/last-fixes.md)
- [Checks after CI refused 73ee2625](runs/crowded-ci.md)
- [Waits on five cores](runs/waits-on-five-cores.md)
- [The tail](runs/tail.md)
- [Why 1,000 machines did not hold 25,000 statements/s](runs/thousand-machines.md)
- [The independent check after the last fixes](runs/final-promise-checks.md)
- [The peak day in three zones](runs/three-zones.md)
- [The peak day with all its rows, and a thousand nodes](runs/at-scale.md)
- [An upgrade under load, and stored data](runs/upgrade-under-load.md)
- [Batches, restores to a time and dead members, on record](runs/batches-backups-and-dead-members.md)
- [The cases of fixed bugs, run again](runs/old-cases.md)
- [Where the time goes](runs/where-time-goes.md)
- [The limit of one machine](runs/one-machine-limit.md): what gives out first, and what rounds and witnesses gain.
- [What a cold cluster spends its time on](runs/cold-starts.md)
- [Final timings](runs/final-timings.md)
- [Checks of the fixes for B286 to B347](runs/first-rows.md)

## Bugs

Each bug has one file, with its cause, its cure and its test.

| Folder | Topic |
| --- | --- |
| [checks](bugs/checks/) | The tests and checkers themselves |
| [definitions](bugs/definitions/) | Tables, views, indexes, types, catalogs and dumps |
| [foreign-keys](bugs/foreign-keys/) | Foreign keys |
| [memory](bugs/memory/) | Work that killed a node, or never got its memory |
| [move](bugs/move/) | Engine B, drift checks, migrations and the console |
| [rights](bugs/rights/) | Roles, rights and leaks |
| [statements](bugs/statements/) | Single statements, cursors, settings and the wire protocol |
| [storage](bugs/storage/) | The log, blob nodes, S3, backups, Parquet and Iceberg |
| [subscriptions](bugs/subscriptions/) | Copying, following and cutting over |
| [transactions](bugs/transactions/) | Locks, isolation and commits |
| [triggers](bugs/triggers/) | Triggers |
| [waits](bugs/waits/) | Waits past the deadline |
