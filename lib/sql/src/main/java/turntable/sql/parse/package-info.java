/**
 * Turns PostgreSQL 15 text into syntax trees, in time and memory that grow in step with the text.
 */
@NullMarked
package turntable.sql.parse;

import org.jspecify.annotations.NullMarked;
