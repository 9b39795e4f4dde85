/** The templates of to_char, to_date, to_timestamp and to_number, in the C locale. */
@NullMarked
package turntable.sql.function.format;

import org.jspecify.annotations.NullMarked;
