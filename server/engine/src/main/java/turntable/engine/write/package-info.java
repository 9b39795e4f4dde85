/**
 * The writer: locks, the chain of commits on their way, long writes, and sealing. If its state is
 * lost, or two nodes write one table, the catalog's checks of rows and tenures still keep the table
 * right, and let only one holder of a lock commit.
 */
@NullMarked
package turntable.engine.write;

import org.jspecify.annotations.NullMarked;
