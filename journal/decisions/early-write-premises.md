# An early write rests only on what it looked up

A keyed write skips its read point, and the catalog checked at the commit that *no* definition had changed. So any new temporary table, or the record of a migration's wave,
rejected the early writes under way, ended their chains, and kept each proxy from sending more for 100 ms.

| Option | Verdict |
| --- | --- |
| Leave temporary objects and records out of the global check | A list of exceptions, and a new table in another schema would still stop everything |
| Have the catalog remember when each name last changed | Small commits, but new state in every snapshot, and a dropped name must be remembered too |
| List by hand what a plan depends on | It goes wrong in silence when a check of rights learns to look at something new |
| Note what the checks look up | Chosen |

The proxy repeats its checks on a copy of the entries that notes each look-up: the search path, each name, the rights, the quarantine and the database. An entry that was found becomes
`Require`, and an absent name `RequireFree`. The catalog needs no new state. In a transaction, the proxy tests the same premises itself, at the read point that it takes beside the write.

Listings cannot be noted, and two checks use one. A table's foreign keys need no premise, since adding one replaces both tables' entries. Whether a transaction's earlier reads are intact does,
so such a transaction still requires that nothing has changed.

The writer no longer turns away writes from a proxy that is behind. It did so to spare its chain, which now ends only when something that the write used has changed, about once for each proxy.

`EarlyWritesTest` makes ten kinds of change through another proxy just before the write. The gain was not timed by itself.
With the premises left empty, seven of the ten go wrong.

One simulated scenario then failed: a script of 500 writes over a link of 20 ms got `40001`. A request becomes a script, which may take any time, after so many steps. An early write makes its two round trips
in one step, so it took twice as many statements to get there, and the deadline came first. The trip beside the write now counts.

The first version missed the values that the proxy computes for a write: `currval`, `lastval`, `pg_get_serial_sequence` and a cast of a `regclass` literal. They look entries up when they are called,
and not when the plan is checked. Of 61 kinds of change played against PostgreSQL, seven stored an old name or missed a `REVOKE` or `DROP` of a sequence. A write with any such value now requires that
nothing has changed, as all did before. Noting their look-ups too was not built, because some read the session's entries and not the copy that they are given.

The full test run found a second effect. A flip's record had kept proxies from sending early writes to the former owner. Now one can go there, and wait for a lock that only that node still has.
So a write that is still waiting is withdrawn once its own read point shows the flip.

The list had a price: its ten premises were 100 of a small insert's 270 bytes in the log. So once a proxy has seen no definition change for ten seconds, its keyed writes again require only that none does.
A cluster that keeps making temporary tables always sends the list. Any other pays for its first change with one more run of the writes that are then under way.
