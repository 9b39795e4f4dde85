/**
 * Short reads, and writes by key, that a network thread answers without their sessions' threads,
 * many at a time.
 *
 * <p>An idle session leaves itself at its {@code Desk}. When a request comes, its loop's {@code
 * Round} has the desk read it ({@code ClientRequest}) and find the {@code Decision} that an earlier
 * run of such a statement left ({@code Decisions}). The round's statements then share one read
 * point, and one request of reads and one of writes to each engine node.
 *
 * <p>A batch only carries out decisions. Its messages stay queued until it has the whole answer, so
 * at any doubt or failure it gives the session back to its own thread, which runs the request from
 * its start. If a write has left, that thread first settles whether it committed. See rounds.pml
 * and batches.pml in testing/model.
 */
@NullMarked
package turntable.proxy.batch;

import org.jspecify.annotations.NullMarked;
