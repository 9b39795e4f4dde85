/** Reads data sources, and tells them what the query's filters and joins will need. */
@NullMarked
package turntable.kernel.scan;

import org.jspecify.annotations.NullMarked;
