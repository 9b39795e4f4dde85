/** PostgreSQL's types: their values in memory, their order, and their text and binary forms. */
@NullMarked
package turntable.sql.type;

import org.jspecify.annotations.NullMarked;
