/** Errors and limits that every SQL layer shares. Nothing in this module does I/O. */
@NullMarked
package turntable.sql;

import org.jspecify.annotations.NullMarked;
