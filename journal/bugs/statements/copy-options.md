# `COPY` took options that PostgreSQL refuses

Found by a developer, comparing about 800 forms with PostgreSQL.

**Showed.** `FORCE_QUOTE ("*")` quoted every column, and not the one of that name. `NULL DEFAULT`, `FORCE_NULL *`, a column listed twice and `FREEZE maybe` were accepted.

**Cause.** `COPY` shared a parser that does not tell a list from a word or a star.

**Fix.** `CopyParser` reads its own options. An encoding that does not exist still gets `0A000`, like one that is not supported.

**Test.** The last lines of `protocol/copy.sql`. Such statements were seen to differ on a cluster, but the script itself was first run after the fix.
