# WHEN OTHERS missed PostgreSQL's own limits, and took three false conflicts

From B162's fix. Found by two model testers of the fixes.

**Showed.** It missed an oversized `repeat`, `lpad` or `array_fill`, very deep JSON and endless recursion. It caught `40001` from a cascade, a sibling partition's key or a truncated table, and committed without the block's writes.

**Cause.** The origin went by the code or by the writer's word, and not by whether PostgreSQL would fail too.

**Fix.** Each limit compares with PostgreSQL's. There, calls nested 627 to 873 deep in PL/pgSQL and 3,636 in SQL. The three conflicts count as Turntable's.

Once, in a full run of the cases, endless recursion was still not caught. That had [a cause of its own](stack-overflow-at-a-pause.md).

**Cost.** A true conflict in a foreign key's action, or on a table that was locked exclusively since the snapshot, also reaches the client.

**Test.** `cases/limits-in-handlers.txt`, `HandlersTest`.
