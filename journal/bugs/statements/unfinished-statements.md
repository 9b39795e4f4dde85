# Statements that are bound, suspended or badly ended

**Problem.** Pipelines compared with PostgreSQL showed three differences. A Sync with a body committed. A Bind without an Execute, and `pg_relation_size`, did not
wait for a locked table. And the statement after a suspended write saw that write.

**Causes.** The proxy looked only at a Sync's type, both when it let a lone write commit at its writer and when it gathered a piece. Table locks were taken by running a statement.
PostgreSQL advances its command counter only when a portal completes, so a suspended write and the next statement count as one command.

**Fix.** A read that follows a suspended write leaves out the staged parts after a savepoint. A write cannot, because the writer always works on the transaction's newest rows.
It gives PostgreSQL's result as long as it neither reads the table nor touches the same rows, and is refused otherwise. Refusing every such write was simpler, but a driver that wants no rows sends a
limit of one, and its batches would have failed.

**Wrong guess.** The first fix kept the write hidden until a statement completed, and nine of its own cases then differed. A Parse advances the counter too. The same cases showed that the
tag of a write fetched in parts counts only the last part.
