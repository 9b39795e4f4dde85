/**
 * The statements of the workload. Each one checks its own answer.
 *
 * <p>The {@code Workload} draws each {@code Operation} by the shares of its mix, on tables that a
 * few keys dominate ({@code Zipf}).
 */
@NullMarked
package turntable.bench.work;

import org.jspecify.annotations.NullMarked;
