/**
 * Resolves names and types by PostgreSQL 15's rules, and reduces each statement to plans over
 * numbered slots.
 *
 * <p>The {@code Binder} takes a syntax tree. {@code QueryBinder} and {@code ExpressionBinder} go
 * down it, and look each name up in a {@code Scope}. A write becomes queries that yield the rows to
 * change. A statement that no engine can run whole, because it calls stored code or has several
 * writes, is divided into parts for the proxy ({@code Division}, {@code WriteSteps}). The result
 * lists every right that its plans use.
 */
@NullMarked
package turntable.sql.bind;

import org.jspecify.annotations.NullMarked;
