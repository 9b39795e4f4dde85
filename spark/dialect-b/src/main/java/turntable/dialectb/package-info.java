/**
 * Engine B's dialect: a stand-in for Spark SQL 4 in ANSI mode with the session zone UTC. It reads
 * only queries, and only the part of Spark's language that it can answer as Spark does. It has no
 * PostgreSQL mode: PostgreSQL's meanings are reached only by calling the {@code pg_*} pack.
 */
@NullMarked
package turntable.dialectb;

import org.jspecify.annotations.NullMarked;
