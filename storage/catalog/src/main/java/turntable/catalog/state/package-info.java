/**
 * The catalog's state machine: deterministic, with no I/O and no clock. Every member applies the
 * same commands and so makes the same decisions. Each command takes one position, however commands
 * are packed into log entries.
 */
@NullMarked
package turntable.catalog.state;

import org.jspecify.annotations.NullMarked;
