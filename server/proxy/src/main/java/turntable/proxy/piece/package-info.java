/**
 * Commits a transaction that has arrived whole, before any of its statements is answered. The
 * statements then take their ordinary course through the session, and find their answers waiting.
 * If anything speaks against that, nothing is done, and they run one by one.
 */
@NullMarked
package turntable.proxy.piece;

import org.jspecify.annotations.NullMarked;
