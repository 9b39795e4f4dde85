# Three unique checks did not wait, or used an old snapshot (B18)

**Seen.** An insert got `23505`, or `DO NOTHING` dropped its row, beside an open large `DELETE` or an open `UPDATE` of the row with its value. A large insert got `23505` for a key whose deletion had committed.

**Cause.** Only the value's own lock was waited for, which such writes do not take. A large insert looked at its snapshot alone.

**Fix.** Before any conflict is reported, `NewestRows.awaitOccupant` waits for whoever is changing the row in the way, holding no lock, and looks at the head again.
`DO NOTHING` no longer keeps the keys that it has passed, which could deadlock.

**Left.** A load of over 250,000 rows into a table whose unique indexes outgrow the cache still sorts its values with those of its snapshot. In its last round, under its claim, a large insert does not wait for a row that was committed just before.

**Test.** `cases/key-waits.txt`.
