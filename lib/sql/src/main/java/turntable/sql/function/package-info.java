/**
 * PostgreSQL's functions, operators and casts: each one's signature and its meaning on single
 * values.
 *
 * <p>Each family, such as {@code TextFunctions}, enters its signatures in the {@code Registry}. The
 * binder picks among the {@code Overloads} of a name, and the kernel calls the chosen body.
 */
@NullMarked
package turntable.sql.function;

import org.jspecify.annotations.NullMarked;
