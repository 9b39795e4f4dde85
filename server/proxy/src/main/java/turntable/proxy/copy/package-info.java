/**
 * The three formats of COPY, read and written as PostgreSQL 15 does. Rows stream; a bad line is
 * named.
 */
@NullMarked
package turntable.proxy.copy;

import org.jspecify.annotations.NullMarked;
