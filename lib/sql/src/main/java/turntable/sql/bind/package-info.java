/**
 * Resolves names and types by PostgreSQL 15's rules, and reduces each statement to plans over
 * numbered slots.
 */
@NullMarked
package turntable.sql.bind;

import org.jspecify.annotations.NullMarked;
