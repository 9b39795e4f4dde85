/**
 * Prepares every kind of statement, and runs those that are neither queries nor writes.
 *
 * <p>{@code Statements} sorts each statement, and hands it to the class for its family, such as
 * {@code SchemaCommands}. It also does what must precede a commit: deferred checks, and reading
 * held cursors.
 */
@NullMarked
package turntable.proxy.command;

import org.jspecify.annotations.NullMarked;
