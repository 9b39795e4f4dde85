/**
 * Prints a bound statement as Spark SQL 4 (ANSI mode, UTC) that has PostgreSQL's meaning. Each
 * difference is bridged by a named {@link turntable.rewrite.Rule}. What cannot be exact is refused
 * with 0A000.
 */
@NullMarked
package turntable.rewrite;

import org.jspecify.annotations.NullMarked;
