# A stable function in a default gave all rows one value

Found by a model tester of stored code, as a lead.

**Showed.** A default that draws ids through a `STABLE` function gave one id to every row of an insert.

**Cause.** The kernel computes a stable call without columns once.

**Fix.** In a default it is called for each row. Elsewhere it may still be called once, which PostgreSQL's manual allows a stable function, though its plans seldom do so.

**Cost.** One call for each row.

**Test.** `cases/other-paths.txt`.
