/** Sends a transaction in one piece to the writer of its tables, and learns how it ended. */
@NullMarked
package turntable.proxy.dispatch.piece;

import org.jspecify.annotations.NullMarked;
