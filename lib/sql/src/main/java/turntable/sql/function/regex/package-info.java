/**
 * PostgreSQL's regular expressions. The JDK's cannot stand in: these take the longest match rather
 * than the first, have other escapes, and find a match in time linear in the text unless they use
 * back references.
 */
@NullMarked
package turntable.sql.function.regex;

import org.jspecify.annotations.NullMarked;
