/**
 * Counts and times the statements of each role on each engine. A proxy keeps its own counts in
 * memory, and whoever reads them asks every proxy.
 */
@NullMarked
package turntable.proxy.statistics;

import org.jspecify.annotations.NullMarked;
