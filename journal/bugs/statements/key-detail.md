# A duplicate key was described wrongly

Found by a developer.

**Showed.** The detail of a `23505` had a stored function's body for its name. In a large load it had the values of a `NULLS NOT DISTINCT` key in braces. A handler was told the table where PostgreSQL names the partition.

**Cause.** An engine has only the bodies, the sorter of a load worded its own errors, and only errors on their way to a client were reworded.

**Fix.** `Errors.asSeenBy` rewords for clients and handlers alike, and a load uses the wording of a short write. Two functions that only stand for syntax can no longer be called by name.

**Test.** `cases/equal-nulls.txt` and `cases/plpgsql.txt`.
