/**
 * PostgreSQL's functions, operators and casts: each one's signature and its meaning on single
 * values.
 */
@NullMarked
package turntable.sql.function;

import org.jspecify.annotations.NullMarked;
