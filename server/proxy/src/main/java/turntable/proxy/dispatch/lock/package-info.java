/**
 * Takes and frees locks at a table's writer, and keeps those of readers here until one is wanted.
 */
@NullMarked
package turntable.proxy.dispatch.lock;

import org.jspecify.annotations.NullMarked;
