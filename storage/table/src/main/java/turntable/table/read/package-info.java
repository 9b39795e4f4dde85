/** Reads a stack of layers as one table, skipping the files and pages that hold no wanted row. */
@NullMarked
package turntable.table.read;

import org.jspecify.annotations.NullMarked;
