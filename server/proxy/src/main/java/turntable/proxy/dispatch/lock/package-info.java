/**
 * Takes and frees locks at a table's writer, and keeps those of readers here until one is wanted.
 *
 * <p>A reader's table lock stays in {@code Readers}, and costs no message. Whoever wants ACCESS
 * EXCLUSIVE commits a mark on the table ({@code Marks}), and has every proxy pass its readers'
 * locks to the writer. While a read point shows the mark, each read asks the writer for its lock. A
 * failure can free a reader's lock, so such a reader gets 40001 once another has committed with
 * ACCESS EXCLUSIVE.
 */
@NullMarked
package turntable.proxy.dispatch.lock;

import org.jspecify.annotations.NullMarked;
