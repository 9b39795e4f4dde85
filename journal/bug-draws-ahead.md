# A query that stops early draws more sequence values than PostgreSQL (rest of B57; open)

**How it shows.** `SELECT n FROM (SELECT nextval('s') n FROM t) x WHERE n > 2 LIMIT 1` gives the right row, but the sequence has then advanced
for a whole batch of rows, where PostgreSQL draws three. No value is given twice; the sequence has a gap.

**Cause.** A projection computes a batch at a time. Only a limit directly above it, or above a `WITH` query that nothing else reads, cuts that batch.

**Not fixed.** Behind a filter, a join or an `EXISTS`, the number of rows that will be needed is not known. Drawing row by row would be exact, but
each draw is a round trip to the catalog, which took about 2 ms a row in the load that B78 reports. That was not built or measured for this case.

**Test.** The open case `draws-ahead` in `cases/rewrites.txt`.
