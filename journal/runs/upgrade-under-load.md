# An upgrade under load, and stored data

A model tester ran these on real processes. The new build was the release candidate ebd30101a. Each cluster shared **four cores** with its clients, on a machine that other work kept busy.
So the waits say little about a cluster with room.

## From a4f7e0ac, back, and again

The cluster had 13 nodes in three zones, and was made by a4f7e0ac. The steps were those of [the manual](../../docs/operate/restarts.md#upgrade), with rehearsals on: `restart` from the new build, from the old and from the new, and then `upgrade finalize`.

Fourteen sessions came through the endpoint and never retried. They sent transfers with triggers, serials and foreign keys: stepwise, in one piece and through a function, and some rolled back.
Others counted under row locks and advisory locks, or read by key and by a `jsonb` index. One kept an advisory lock, a temporary table, `currval` and `LISTEN` throughout. Their tables were told to flip 374 times.

| Step | Took | Statements | Failed | Connections ended | p99 | Longest | Longest read by key |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 18 s | 1,601 | 0 | 0 | 0.6 s | 0.8 s | 0.1 s |
| Upgrade | 213 s | 15,729 | 0 | 0 | 0.8 s | 6.4 s | 0.6 s |
| Back | 226 s | 16,408 | 0 | 0 | 0.9 s | 6.5 s | 1.6 s |
| Again | 243 s | 16,920 | 0 | 0 | 0.9 s | 3.9 s | 0.7 s |
| Finalize | 9 s | 608 | 0 | 0 | 0.8 s | 1.5 s | 0.2 s |

All 3,926 confirmed transfers were there once, and none of the 587 that rolled back. The books, both counters and 1,308 notifications were right, and `check` found the files sound.

Beside them ran `turntable bench --mix peak_day --tables=60 --rows=20000 --rate=100 --connections=40`, which moved its tables back and forth all the while. It ran twice in a row, and the second run ended after `finalize`.
Of 77,219 statements none was wrong, lost or in doubt, but **two got `40001`**, and went through when retried:

- A write whose drift check was on a node that was replaced. That is [fixed](../bugs/move/check-on-a-replaced-node.md). The run was not repeated with the fix.
- A payment whose commit "could not be made in time". It was not traced.

The benchmark's longest waits were **14.6 s** for a payment and 8.7 s for a short statement. Short statements queued for 20 s on the way back, when the last engine B node and the last proxy were replaced within four seconds, and that proxy was slow to take sessions.
Outside those seconds the longest was 3.2 s. So F6, which allows no failed statement and no stall over 1 s, was **missed** on four cores.

## Indexes in both forms

Eight tables of 12,000 rows were loaded by a4f7e0ac. Each had six indexes on `jsonb` and on arrays of `numeric`, `bytea` and `inet`, two of them unique, and its numbers shared the older hash in groups of eight.
The cluster was started from the new build, and finalized while one engine node was frozen. Five tables then got a new run over their old ones, which was checked before its commit and read afterwards.
Meanwhile clients wrote, tables flipped 74 times, and the engine nodes, the catalog and the blob node were killed. A continuous backup was restored, written and checked on both engines.

All 2,932 comparisons held, most of them a look-up against a scan, and all 158 duplicates were refused. `check` found both clusters sound. Eight statements got `40001` while every engine node was dead.

## The stored data of each release

Each archive of `testing/system-tests/src/test/stored` has a cluster and a backup. Both were opened, asked `questions.sql`, finalized, flipped to B, asked again, given `writes.sql`, flipped back, and checked.
The clusters' disks name the hosts `catalog-1` and `blob-1`, so they ran in a network of their own, where those names were on loopback.

For 891571a, bb3bc28b, c0b366e6, fd38b102 and a4f7e0ac, every answer before the writes was the stored one from PostgreSQL. After them both engines agreed, and all ten checks found the files sound.
