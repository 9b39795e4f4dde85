/**
 * The SQL/JSON path language, as PostgreSQL 15 has it. {@code .**}, {@code keyvalue()} and {@code
 * datetime()} are refused.
 */
@NullMarked
package turntable.sql.function.jsonpath;

import org.jspecify.annotations.NullMarked;
