/**
 * The catalog's state machine: deterministic, with no I/O and no clock. Every member applies the
 * same commands and so makes the same decisions. Each command takes one position, however commands
 * are packed into log entries.
 *
 * <p>{@code CatalogState} takes each {@code Command}. For a commit, {@code TableSet} checks the
 * fence, the rows and the tenure of every part, and then applies all parts or none. {@code Limits}
 * bounds what is remembered.
 */
@NullMarked
package turntable.catalog.state;

import org.jspecify.annotations.NullMarked;
