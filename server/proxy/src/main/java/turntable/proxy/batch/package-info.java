/**
 * Short reads that a network thread answers without their sessions' threads, many at a time.
 *
 * <p>An idle session leaves itself at its {@code Desk}. When a request comes, its loop's {@code
 * Round} has the desk read it ({@code ClientRequest}) and find the {@code Decision} that an earlier
 * run of such a statement left ({@code Decisions}). The round's reads ({@code BatchedRead}) then
 * share one read point, and one request to each engine node.
 *
 * <p>A batch only carries out decisions. Its messages stay queued until it has the whole answer,
 * and a read has no effect, so at any doubt or failure it gives the session back to its own thread.
 * That runs the request from its start. See testing/model/rounds.pml.
 */
@NullMarked
package turntable.proxy.batch;

import org.jspecify.annotations.NullMarked;
