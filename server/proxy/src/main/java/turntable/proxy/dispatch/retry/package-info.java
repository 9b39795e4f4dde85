/**
 * What decides whether a statement may go on or try again: its deadline, its cancellation, and
 * whether it has had an effect.
 *
 * <p>An attempt that had no effect throws a {@code RerunException}, and {@code Reruns} starts it
 * again. The loops inside it, for a write's request, the commit and the check of locks, share one
 * {@code RetryBudget}. Waits for the cluster count against that. Computing, and waiting behind a
 * client that keeps its lock, do not. A fault can pass for such time, so the first seconds of it
 * count all the same. Once a statement may have committed, {@code Effect} turns any failure into
 * 08007.
 */
@NullMarked
package turntable.proxy.dispatch.retry;

import org.jspecify.annotations.NullMarked;
