/**
 * Commits a transaction that has arrived whole, before any of its statements is answered. The
 * statements then take their ordinary course through the session, and find their answers waiting.
 * If anything speaks against that, nothing is done, and they run one by one.
 *
 * <p>A stored function or a row trigger becomes further steps of the piece. If some of its tables
 * have a second writer, that partner runs the steps on them.
 */
@NullMarked
package turntable.proxy.piece;

import org.jspecify.annotations.NullMarked;
