/**
 * The writer: row locks, the chain of commits on their way, long writes, and sealing. All of it
 * only keeps commits from being rejected. If its state is lost, or two nodes write one table, the
 * catalog's checks still keep the table right.
 */
@NullMarked
package turntable.engine.write;

import org.jspecify.annotations.NullMarked;
