# A valid shift of keys gave 23505 if several nodes wrote the rows

**Seen.** Insert 3 on engine A, 2 on B and 1 on A again. `SET id = id + 1` then failed, where PostgreSQL meets the rows as they were written, and succeeds. Nothing was changed.

**Cause.** [The order of writing](unique-shift.md) is taken from stamps. Each node draws those from a block of its own, so they rose only within one node's writes.

**Fix.** A node that hands a table over says where its block begins. The new writer takes a new block if its own is lower, if the old writer was not heard, or if the fleet has changed (`RisingStamps`).

**Cost.** About one commit of the catalog for each node, and each change of direction or of the fleet. After `FORCE`, one for each table. The hand-over has one more field.

**Not taken.** A new block for each new writer would put a commit before most writes to quiet tables. The table's highest stamp is not known without reading its files.

**Limits.** Rows that older releases wrote keep their stamps, and nothing else tells their age. A writer that gets no block within 200 ms goes on with its old one.
A shift may then get `23505`, and changes nothing. That breaks no promise: PostgreSQL defines no order for an update's rows, and gives that error once it has reused free space or updated a row.

**Test.** "A shift goes in the order of writing" in `cases/unique-keys.txt`.

Found by: a developer, with a search against PostgreSQL.
