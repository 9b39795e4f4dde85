/**
 * Decodes the body of a Parquet page, many values at a time, for other programs' files and for the
 * table format's own. No decoder sizes an array from a count in a page, and none reads past its
 * buffer's limit: damage shows as an exception that {@link turntable.parquet.page.Damage} knows.
 */
@NullMarked
package turntable.parquet.page;

import org.jspecify.annotations.NullMarked;
