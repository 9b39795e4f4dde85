/**
 * Finds statements that engine B answers differently. A shape is tried on witness tables before B
 * first runs it, and sampled afterwards within a budget. A mismatch becomes a catalog record, which
 * every proxy obeys from its next read point.
 */
@NullMarked
package turntable.proxy.drift;

import org.jspecify.annotations.NullMarked;
