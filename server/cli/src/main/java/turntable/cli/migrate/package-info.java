/** The evidence for a move, gathered through SQL without moving anything. */
@NullMarked
package turntable.cli.migrate;

import org.jspecify.annotations.NullMarked;
