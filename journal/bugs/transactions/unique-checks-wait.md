# Three unique checks did not wait, or used an old snapshot

**Seen.** An insert got `23505`, or `DO NOTHING` dropped its row, beside an open large `DELETE` or an open `UPDATE` of the row with its value. A large insert got `23505` for a key whose deletion had committed.

**Cause.** Only the value's own lock was waited for, which such writes do not take. A large insert looked at its snapshot alone.

**Fix.** Before any conflict is reported, `NewestRows.awaitOccupant` waits for whoever is changing the row in the way, holding no lock, and looks at the head again.
A load that sorts its values with the stored ones, as the indexes outgrow the cache, looks them up after all if it meets one twice; that was tried only with the thresholds lowered.
`DO NOTHING` no longer keeps the keys that it has passed, which could deadlock.

**Left.** In its last round, under its claim, a large insert does not wait for a row that was committed just before. That breaks no promise: the row was committed while the insert ran, and was whole before anyone could change it.
PostgreSQL gives the same `23505` if its insert gets to the key at that moment.

**Test.** `cases/key-waits.txt`.

**An independent try.** An update behind a large delete, and `MERGE`, upserts and `DO NOTHING` behind updates, held.

Found by: the review that made the list of known bugs.
