/**
 * Requests between nodes. Each connection starts with both ends proving that they hold the
 * cluster's secret. A call ends with its reply or with RpcException; after an exception the request
 * may or may not have run.
 *
 * <p>A short statement stays on one thread in each node. Each network thread, a {@code Loop}, has
 * its own connections, and itself runs the virtual threads that it wakes ({@code EagerThreads}). It
 * sends what a burst of them wrote in one go, so a statement costs less as the load rises. Longer
 * work goes to a pool ({@code Workers}). So code on a request's path may block, but must give way
 * before long work.
 *
 * <p>Wake-ups and small packets cost more than short statements do. So a busy proxy seats clients
 * that rest between transactions on few loops, which work in timed rounds ({@code Seating}). Other
 * nodes never wait for a batch, and move connections off a full loop ({@code Balancer}). Requests
 * of a method marked {@code perLoop} keep their order only within one transaction or job.
 */
@NullMarked
package turntable.net;

import org.jspecify.annotations.NullMarked;
