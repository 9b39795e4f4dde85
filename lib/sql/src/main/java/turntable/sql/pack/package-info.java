/**
 * What the rewriter and engine B agree on: how PostgreSQL's types are carried in Spark, what the
 * columns of a slot are called, and how the text names a function of the {@code pg_*} pack.
 */
@NullMarked
package turntable.sql.pack;

import org.jspecify.annotations.NullMarked;
