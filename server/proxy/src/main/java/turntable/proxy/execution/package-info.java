/**
 * Runs queries and writes, whether a client sent them or another statement needs them.
 *
 * <p>The {@code Executor} makes a {@code StatementRun} of each. That gets a snapshot, checks the
 * rights and takes the table locks, and {@code Paths} then follows the plan's route in an immutable
 * {@code Frame}. An attempt that has had no effect starts again from the snapshot. Whatever goes to
 * an engine passes through {@code EngineCalls}.
 */
@NullMarked
package turntable.proxy.execution;

import org.jspecify.annotations.NullMarked;
